# `fault_count` omitted the scheduled faults during an absence of host 0

**Found by** the independent test of the operator's tools. Host 0 returned after the end. The summary and the report had none of three faults, and `check` passed.

**Cause.** Both, and the checker, read only host 0's history.

**Fix.** They count each fault id of any host's history once. `check` still accepts host 0's count in a summary before format 6.

**Cost.** One more scan of the other hosts' histories, in a run with scheduled faults.

**Test.** `test_fault_during_the_absence_of_host_zero_is_counted` in `tests/end_to_end/host_resume/test_log_identity.py`.
