# A ground that led did not ask for a lost total

**Found by** a tester, from the code. Confirmed on the in-process cluster: a leader's total was lost, the ground led the rest of the job,
and the lease's share of the energy budget stayed reserved.

**Cause.** A `TotalRequest` is sent in a wake-up of the ground. Without an open lease, only a late bundle of the former leader caused one.
Also, only the next Grant or such a bundle recorded whom to ask.

**Wrong guess.** A crash or partition of the leader, with or without a station outage, did not show it. The leader returned with a
heartbeat, which caused the wake-up. It takes a leader that has ended its tenure while its last bundle is lost.

**Fix.** Without a lease, the ground wakes up for each request that is due, and the last lease counts as ended. The first such wake-up is one
heartbeat interval after the revocation, so a job in which a new lease follows at once is unchanged.

**Cost.** While the ground leads, one small bundle and the charge for its reply per heartbeat and unsettled lease, as under a lease.

**Test.** `test_ground_that_leads_requests_a_lost_total` in `tests/protocol/orbit/test_lease_totals.py`, also with a restart.
