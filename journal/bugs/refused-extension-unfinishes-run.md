# A refused extension left a finished run stopped

**Found by** the fix of [the refused launch](refused-horizon-locks-out-host.md). Two hosts resumed a finished job with different
horizons and exited 2, and the run had no summary any more.

**Cause.** Host 0 must reopen the job before the others can join it and compare their settings.

**Fix** (`runs/run.py`, `StoppedLog.reopen_job`). After a refusal, host 0 repeats the previous `Finish` if the log still ends with
its `Continuation`, puts the inventories back and writes the summary again. The other hosts restore theirs.

**Rejected.** Comparing the limits through etcd before the reopening: host 0 may start first, and a killed host leaves a stale key.

**Cost.** Two log entries and two terms, which show in `term_count`. A kill during the refusal leaves the run stopped.

**Test.** `test_refused_extension_leaves_the_run_finished` in `tests/end_to_end/host_resume/test_log_identity.py`.
