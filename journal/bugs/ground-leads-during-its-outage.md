# The ground trained to the target during its own outage

**Found by** the independent test of the core. A `coordinator` crash of 2,000 s began just before a revocation. The ground then led,
and reached the target at 154 s instead of 2,150 s.

**Cause.** Under a lease, such a fault only blocks the stations, and counts as charged. If the lease ended meanwhile, the rest of the outage had no effect.

**Fix.** The time service defers the end of a lease until the outage is over (`protocol/orbit/time_service.py`).

**Rejected.** Charging the rest to the ground's first epoch cannot tell it from an outage that the log has already charged or deferred.

**Cost.** An outage just after the target prolongs the surplus training.

**At the horizon.** That fix left one case, found by reading. The horizon closed a returned or stopping lease, and the ground of an extension led
at 60 s, in an outage until 90 s. Such a lease now stays open, like one that still trains. `resume` cannot lower the budget of such a run until the lease has ended.

**Just after a lease.** A real run to confirm that fix showed a third case. An outage of 500 s began after the lease's end, but before the deadline of its
last surplus epoch. It counted as charged, and the ground restored 300 tiles during it. Now only the committed chain and the time service's clock decide what is charged.

**Tests.** `test_lease_does_not_end_during_an_outage_of_the_ground`,
`test_outage_between_the_end_of_a_lease_and_its_last_deadline_is_charged` and
`test_horizon_does_not_close_a_stopping_lease_during_an_outage` in `tests/protocol/ground/test_coordinator_faults.py`.
