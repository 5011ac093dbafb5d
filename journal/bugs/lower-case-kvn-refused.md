# A KVN file in lower case was refused

**Found by** the independent review of the reader fixes.

**Symptom.** It was reported as an invalid TLE file.

**Cause.** Format detection matched `CCSDS_OMM_VERS` only in upper case.

**Fix.** Format detection and comment removal match it in any case.

**Cost.** None.

**Test.** `test_lower_case_kvn_is_detected` in `tests/constellation/test_input_interpretation.py`.
