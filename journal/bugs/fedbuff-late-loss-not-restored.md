# FedBuff restored no tile in the last 30 to 60 s before its horizon

**Found by** the first run of the [fault check's `modes`](../promise-audit.md#tiles-that-are-missing-at-the-end), on real processes.

**Symptom.** A satellite reported two corrupt tiles at 120 s, and stayed within reach of a station until the horizon at 178 s. The job exited 4 without them.
A job with a horizon of up to 30 s could never restore a tile.

**Cause.** An epoch of transfers always lasted 30 s, and the next one could start only 30 s later. At 150 s, no such epoch fitted any more.

**Options.** Restoring without a pause in the last 30 s would take all of a short job's time from the sessions. A shorter epoch throughout costs more reports for each tile.

**Fix.** An epoch that only restores tiles, and the wait until the planner next looks for missing ones, last at most a third of the remaining time, but at least 2 s.
Transfers still take at most half of the time. An epoch that moves tiles keeps its 30 s.

**Cost.** None before the last 90 s. In those, the planner asks the policy a few more times, so a policy that first demands tiles then may move them earlier. The golden jobs are unchanged.

**Test.** `test_tiles_that_are_lost_shortly_before_the_horizon_are_restored` in `tests/protocol/fedbuff/test_fedbuff.py`.

**A later case.** The independent test of the fixes showed that the pause after a *move* was not shortened near the horizon. A disk that was wiped 25 s before the end got none of its 100 tiles back.
In a job that can lose and restore tiles, that pause now lasts at most a third of the remaining time (`test_last_move_does_not_postpone_a_restoration_beyond_the_horizon`).
