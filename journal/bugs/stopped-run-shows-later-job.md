# `status` and `open_run` of a stopped run showed a later job's rounds

**Found by** the independent test of the operator's tools. After `free-etcd --delete`, a repetition with another energy budget took the name. The stopped run then showed its version 9 instead of version 3, without a warning.

**Cause.** Only the job id was compared, which is equal for repetitions.

**Fix.** Readers and `resume` also compare the id of the log's first leader with that of the directory's copy, or of `log-id`, which a coordinator stores when it joins (`results/log_guard.py`).

**Cost.** One synced file at each start. A host without a coordinator or a copy of the log has no such id.

**Test.** `test_stopped_host_does_not_use_the_log_of_a_repetition` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
