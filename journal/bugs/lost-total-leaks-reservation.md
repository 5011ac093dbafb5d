# A revoked leader sent its total only once

**Found by** the independent test of the fixes. A station outage of 40 s over a revoked leader's return kept half of the budget
reserved for good. Three of them ended a job after 9.4 of 40 Wh.

**Cause.** The leader dropped its state with its last heartbeat, and the ground never asked again.

**Fix.** The satellite keeps the totals of its last 16 leases. The ground sends a `TotalRequest` to the last known leader of each
unsettled lease, about once per heartbeat, and charges the reply itself.

**Rejected.** Charging a repeated reply to the lease: the ground may already have settled it with the earlier, lower total.

**Cost.** One small bundle and the charge for its reply per heartbeat and unsettled lease, also to a leader that never returns.

**Test.** `test_total_is_sent_again_after_a_station_outage` in `tests/protocol/orbit/test_lease_totals.py`.
