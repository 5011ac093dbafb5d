# Returning hosts restarted a finished job after host 0 had launched the next job of its name

**Found by** the independent test of the fixes. The paused hosts wrote the old Genesis and reported lost data, and the new job exited 2.

**Cause.** The name's archive marker was [the only fence](returning-majority-restarts-archived-job.md), and a new host 0 deletes it.

**Fix.** A coordinator remembers its log's first leader, and looks for that job's own marker (`runtime/hosts/election.py`). Its launchers exit 0
while the name has no term. Otherwise they exit 2, since a finished launcher would hand its history to the later job.

**Rejected.** Ending as finished on any empty log would hide an etcd that lost its data.

A coordinator that is restarted during the isolation has [its own fix](coordinator-takes-term-of-other-job.md).

**Cost.** One read of etcd at a coordinator's start, and one at each takeover.

**Test.** `test_majority_that_returns_after_a_finish_does_not_restart_the_job` in `tests/end_to_end/host_resume/test_log_identity.py`.
