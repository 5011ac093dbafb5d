# Under a leader in orbit, an extension restored no tile

**Found by** an independent test of several hosts, as a lead. A host was replaced under a lease, and the job ended at its horizon.
After `resume` with three times the horizon, the same 913 tiles were missing, although the ground had an archive.

**Cause.** Only the ground's plans restore tiles. When a lease ended, the ground granted the next at once, unless a class had lost nearly all tiles.
A job that never reached its target therefore never restored any.

**Failed attempt (94bbfd4, reverted).** Once a lease had ended, the ground led the rounds until it had restored what it could, given links of a quarter of
the mesh's rate and no energy budget. That restored all 913 tiles. But the independent test of the planner's fixes found jobs that did not need their lost tiles, and
that the ground then led up to the target: 102 s instead of 55 s, and 255 s with `ground.round_overhead_s = 10`. That job takes 55 s again.
The old bug is the lesser one: the archive keeps the tiles, and they are restored after the target, or once a class has lost nearly all.

**Rejected without a trial.** Ending a lease at every loss restarts the optimizer. Deferring a lease only for a short restoration could still miss the end of a
pass, or last indefinitely beside a drained owner. The search would have to price the ground's rounds against the value of the tiles.

**Fix.** The epoch that grants a lease now carries the restoration, if all tiles fit into a tenth of the mission time so far. It happens once for each
lease and trains nothing, so its cost is bounded even if it fails. No tile is restored during a lease, or under an energy budget before the target.

**Tests.** `tests/protocol/orbit/test_restoration.py` covers the fix, and fails with the reverted attempt.
