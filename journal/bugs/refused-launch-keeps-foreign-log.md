# A job that never ran reported lost model versions

**Found by** the independent test of several hosts. A launch was refused for another job's log. After
`free-etcd --delete`, it exited 1 with a violation of P2.

**Cause.** The refusal came from the leader's replay. By then the satellites had started as replacements and written
journals, which the next launch took for executed plans.

**Fix.** The log guard refuses the [foreign log](reused-name-foreign-results.md) before the directory is written. It costs nothing further.

**Test.** `test_another_jobs_log_is_refused_and_keeps_its_files` in `tests/end_to_end/host_resume/test_log_identity.py`.
