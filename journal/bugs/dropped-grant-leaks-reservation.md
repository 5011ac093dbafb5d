# A Grant of several parcels to a crashed holder kept half of the budget

**Found by** the independent test of the fixes, as a lead: one crash on 1 Mbit/s links exhausted 1,000 Wh after 34 Wh.

**Cause.** A relay cannot open a fragment, so it dropped it, and the ground never learned that the lease could not begin. Each
lease also went to [the same crashed satellite](leases-go-to-crashed-leader.md). Fixing that left one leak per crashed holder.

**Fix.** Under a budget, the relay sends a `HandoverFailure` to the ground with the fragment's energy. The ground then charges
only the Grant.

**Limit.** That bundle is sent once per fragment. If all are lost, the reservation stays.

**Test.** `test_grant_of_several_parcels_to_a_crashed_holder_keeps_no_reservation` in `tests/protocol/orbit/test_lease_totals.py`.
