# A coordinator acquired a term in the log of another job of its name

**Found by** reading the fix of [the returning majority](returning-majority-takes-reused-name.md). In two cases, a coordinator deposed the other job's
leader and overwrote its recorded stopping limits:

- It was restarted while its hosts were paused, and its job was finished and launched again meanwhile.
- Its hosts were still waiting for a third one when another job began under the same name.

**Cause.** Only the coordinator's own memory held the log's first leader. The job id was compared when the launcher started, and then only after the election.

**Fix** (`runtime/joined_log.py`). The first leader is in the launcher's shared memory. A coordinator compares the Genesis before it writes anything.
A host that finds a Finish in the log also tests whether that is a later job's.

**Cost.** One read of the first entries at each start of a coordinator.

**Tests.** `test_restarted_coordinators_acquire_no_term_of_a_repetition_of_their_job` and
`test_waiting_hosts_leave_the_term_and_limits_of_a_job_that_took_their_name` in `tests/end_to_end/host_resume/test_log_identity.py`.
