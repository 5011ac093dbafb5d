# Hosts that returned after `resume --finish` started the job again in etcd

**Found by** the independent test of the operator's tools. Hosts 1 and 2 were paused while host 0 finished the job. When they continued,
both exited 1 with a false loss of data, and the finished job could no longer be extended.

**Cause.** An archived log is empty, so a standby acquired its term 1. That deleted the archive marker, and the standby wrote a new Genesis.

**Fix.** Term 1 needs the marker to be absent, in the same transaction (`storage/etcd_log.py`). Host 0 already removes it for a new job.
A standby that finds the log archived ends its launchers as finished (`runtime/hosts/election.py`).

**Cost.** One more read of etcd in each poll before the first term.

**Test.** `test_majority_that_returns_after_a_finish_does_not_restart_the_job` in `tests/end_to_end/host_resume/test_log_identity.py`.
