# A host that was partitioned until the end never learned of it

**Found by** the independent test of several hosts. The other hosts had
exited. It waited out `cluster.stall_timeout_s` and exited 3, although etcd held the `Finish`.

**Cause.** Only a standby read the log. A deposed leader and a host without a coordinator listened to launchers alone.

**Fix.** Each launcher of several runs a log monitor (`runtime/log_state.py`). It reads the last entry every 5 failure
timeouts, and ends the run when it has twice found the job finished or archived. The second reading leaves the leader time to
record its append and tell the launchers itself.

**Cost.** One more process on each host, and one small read every 7.5 s.

**Test.** `test_host_that_is_partitioned_until_the_end_learns_of_it` in `tests/end_to_end/host_faults/test_host_faults.py`.
