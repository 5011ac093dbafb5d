# A second rate column in another unit was ignored

**Found by** the independent test of the clients.

**Symptom.** With `rate_bps` of 1e9 and `Rate (Mbps)` of 5, `export-contacts` used the first, without a notice.

**Cause.** The exact name took precedence, and the other header counted as a known column.

**Fix.** A row in which the two differ by more than rounding is refused, in any numeric column. Otherwise the second one is listed as skipped.
Refusing every such pair would refuse `start_s` beside `Start (UTC)`, or a rounded column for display.

**Cost.** Such a table needs an edit. Started runs resume.

**Test.** `test_contradicting_column_in_another_unit_is_refused` and the next one in `tests/constellation/test_input_interpretation.py`.
