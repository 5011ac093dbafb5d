# A late module that is edited during the job is executed without a comparison

**Found by** the independent test of the module comparison. A restarted satellite imported the edit. Accuracy was 0.316 instead of 0.3605, and `check` passed.

**Cause.** `record_module` in `runs/module_records.py` hashes a file only if it has no record.

**Open.** No fix was attempted. Hashing at each execution would also refuse a plug-in that regenerates a temporary module at one path.

**Test.** The expected failure `test_hosts_refuse_a_different_file[edited_late_module]` in `tests/known_issues/test_host_comparison.py`.
