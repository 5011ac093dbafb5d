# The ground watched a leader that no longer led

**Found by** the independent test of stalls in split meshes, in two scripts.

**Symptom.** After a handover, the ground kept the former leader's deadline, 5,300 s away, and missed the crash of its successor. In the second job, the heartbeats of an
abandoned fork made it wait for that fork. The targets were reached at 13,890 s and 7,979 s.

**Cause.** The ground kept the latest deadline that any heartbeat had promised. A heartbeat had no time, and named its fork only if its sender knew of a failure.

**Fix.** Each heartbeat has its time and its chain, and each report includes one. The ground keeps the newest of each fork, drops those of abandoned forks at each commit, and watches
the newest that remains. The jobs end at 1,054 s and 1,301 s. [Reports in any order](../reports-in-any-order.md#which-leader-the-ground-watches) has the options.

**Cost.** Four bytes in a heartbeat for each unconfirmed entry, and up to four heartbeats in the ground's state. The new fields have defaults for stored runs.

**Tests.** `tests/protocol/orbit/test_heartbeats.py`, and the model `watch` of `benchmarks/lease_model`.
