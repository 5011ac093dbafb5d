# Under a budget, the loss of the leader's host stopped the job

**Found by** the independent test of the fixes. With a budget of 1,000,000 Wh, the lease of a leader on a killed host was never
revoked. The job reached its horizon with 2 rounds.

**Cause.** The time service knew that a hop had failed only for a scheduled fault. A probe to a satellite on a lost host
"may have arrived", so the ground dropped it. It counted only accepted probes, and took this for a station outage.

**Fix.** A hop to a satellite that is known to be down has not arrived, unless the parcel is older than the present time service,
whose predecessor may have delivered it. A probe that may have arrived counts as sent.

**Cost.** A relay that fails during a probe's first hop can now cause a revocation, as one that fails just after it could.

**Tests.** The first four in `tests/protocol/orbit/test_lease_totals.py`.
