# A replacement that once came too late ignored the resumed job

**Found by** the independent test of several hosts. Its first `launch` saw `Finish` and wrote a
summary. The second returned on that file while the job was open, and 1,799 tiles stayed missing.

**Cause.** A host other than 0 took its own summary as final, although only the log knows.

**Fix.** An empty host writes no summary for a finished job: it waits for a `resume`, and then exits 3. A `launch` on a
host with a summary asks etcd for 3 s, and joins if the job is open.

Host 0 waited only 5 failure timeouts for the others, and a waiting replacement needed 6 s to start on a loaded machine. A job
that only restores tiles would then end again without it. After a `Continuation`, a coordinator now waits 40 failure timeouts for all hosts.

**A wrong guess.** That race was first blamed for a failure of the test. The log showed another cause: polling for the absent host had
used up the horizon, so the reopened job finished at once.

**Cost.** Resuming a finished job while a host is still absent starts after 60 s instead of 7.5 s. The exit 3 of a
replacement takes `cluster.stall_timeout_s`.

**Tests.** `test_replacement_that_came_too_late_joins_the_resumed_job` in `tests/end_to_end/host_resume/test_log_identity.py`, and
`test_reopened_job_waits_longer_for_an_absent_host` in `tests/runtime/hosts/test_election.py`.
