# A job that ended without a target left restorable tiles missing

**Found by** listing [what restores the tiles in each mode](../tile-restoration.md), after independent tests had found single cases.

**Symptom.** With the archive and working uplinks, these jobs ended with tiles missing:

- One that missed its target, while a satellite led or the ground trained.
- One that stopped on a plateau under a lease.
- One with a fixed duration under a lease, if the uplink was not brief, or if its first attempt failed.
- One under FedBuff, if the owner had no session after its loss.

**Cause.** These modes postponed restorations until after the target, or allowed them only within narrow bounds. Nothing ended the postponement if no target came.

**Fix.** A job postpones them only in the first half of its horizon. A plateau is followed by the restoration of the known losses. The linked file has the rules, the options and the costs.

A job that trains on the ground also sent tiles whose receipts could not return, because the same plan had reserved the downlinks up to the horizon. Such a plan now leaves them half of the remaining time.

**Tests.** The last four in `tests/protocol/orbit/test_restoration.py`, `test_job_that_misses_its_target_restores_lost_tiles_before_the_horizon` in `tests/runs/test_ground_runs.py`, and
`test_owner_without_a_session_is_polled_and_restored` in `tests/protocol/fedbuff/test_fedbuff.py`.
