# A short slowdown of most processors ends a job with a fixed sample count (open)

**Found by** the independent test of the fixes to fixed sample counts. Three of five processors ran at 1.2% for 15 s, and a job of 300 s ended at 136 s after 5 rounds. With two slowed, it had 69 rounds. The code before those fixes does the same.

**Cause, as read.** `CandidateBuilder.quota_totals` compares each slowdown with the median one, so no count shrinks if most are slowed. The next round would then pass the horizon, and no shorter one measures the recovery.

No fix has been tried. Without the median, a lasting slowdown of the whole fleet would shrink every fixed count, so the planner more likely needs a short probing round.

**Test.** `tests/known_issues/test_fleet_slowdown.py` is expected to fail.
