# A host that resumed before host 0 on a new etcd reported a lost log

**Found by** the independent test of the fixes. The host had missed the end of the job, and exited 1 with a P2 violation
while host 0 held the whole log.

**Cause.** Only a host with a summary waited for host 0 to copy the log back.

**Fix** (`runs/late_host.py`). A host whose satellites have journals waits too. It cannot tell this case from a real loss, so it
reports the violation if no log has appeared after `cluster.stall_timeout_s`. Host 0 still reports a real loss at once.

**Cost.** After a real loss, the other hosts exit 1 only after that timeout.

**Test.** `test_host_that_missed_the_end_waits_for_host_zero_on_a_new_etcd` in `tests/end_to_end/host_resume/test_log_identity.py`.
