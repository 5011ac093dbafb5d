# The confirmation of a stop showed whether the running epoch would commit

**Found by** the independent test of jobs led from orbit, as a lead: a leader's pause at 415.8 s made the ground end the lease at 409.9 s.

**Cause.** An epoch is executed as a whole at its start, so a renewal that arrives within it finds the replica either committed or, if a later fault interrupts the epoch, with an open plan.
`confirm_stop` sent the replica's time as `busy_until_s`, which was then the epoch's start. The standbys' dismissal carried the previous epoch, so they took it for an overtaken bundle.

**Fix.** Both use the deadline and the number of the open plan, which equal those of its commit. In the test's job, `busy_until_s` was 41.5 s with the later pause and 49.6 s without it, and is now 49.6 s in both.

**What remains.** A leader that answers a probe within an epoch still lists that epoch's commit in `Heartbeat.branch`, and routes with the suspects that the commit names. No run has shown an effect of that.

**Cost.** None.

**Test.** `test_stop_does_not_depend_on_a_later_fault_of_the_running_epoch` in `tests/protocol/orbit/test_job_end.py`.
