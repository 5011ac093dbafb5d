# `Bstar` in an OMM file gave no drag

**Found by** the independent test of the clients.

**Symptom.** `export-contacts` gave other contacts for `Bstar` than for `BSTAR` in JSON.

**Cause.** JSON, XML and KVN skipped every optional keyword that was not in upper case, so `time_system = TAI` passed too.

**Fix.** Keywords match in any case, and the upper-case one takes precedence. Without `BSTAR`, a key such as `B*` is refused, as in CSV.

**Cost.** A lower-case `object_name` or `norad_cat_id` now names the satellite. Runs that started before format 6 keep their reading.

**Test.** `test_omm_keywords_are_case_insensitive` in `tests/constellation/test_input_interpretation.py`.
