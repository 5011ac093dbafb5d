# Under a leader in orbit, an extension restored no tile

**Found by** an independent test of several hosts, as a lead. A host was replaced under a lease, and the job ended at its horizon.
After `resume` with three times the horizon, the same 913 tiles were missing, although the ground had an archive.

**Cause.** Only the ground's plans restore tiles. When a lease ended, the ground granted the next at once, unless a class had lost nearly all tiles.
A job that never reached its target therefore never restored any.

**Fix.** Once a lease has ended, the ground leads the rounds until it has restored what it can (`LeaderPlanner.must_defer_lease`).
That needs links of at least a quarter of the mesh's rate to the owner and to most tiles, and a job without an energy budget.
The original case restores all 913 tiles, and passes `check`.

**Rejected.** Ending a lease at every loss restarts the optimizer. Leading through slow ground links would cost more time than the
tiles save, and under a budget the restoration would spend what the training needs. In those cases the tiles still wait for the target.

**Cost.** That job has 73 rounds instead of 82 by its horizon, with a best accuracy of 0.883 instead of 0.881.

**Test.** `tests/protocol/orbit/test_restoration_between_leases.py`. The open case is in `tests/known_issues/test_orbit_limits.py`.
