# An old disk during a failover made two uplinks overlap

**Found by** reading the time service ([lease-simulation.md](../lease-simulation.md)), and shown by a directed test in one process. The
job was killed just after the ground had sent a Grant with a model, and a former leader came back with an old disk. `check`
reported `link-overlap`.

**Cause.** The ground's transmission stored nothing, so the next term began before it. The restored satellite sent a bundle, and the
ground's notice interrupted the Grant that the history already held in one piece.

**Fix.** The time service stores its clock before every uplink that has tensors. A parcel without tensors cannot be interrupted, so it
is repeated in the same interval.

**Cost.** One empty log entry for each parcel of a Grant with a model.

**Test.** `test_old_disk_during_a_failover_does_not_reuse_the_interval_of_an_uplink` in `tests/protocol/orbit/test_recovery.py`.
