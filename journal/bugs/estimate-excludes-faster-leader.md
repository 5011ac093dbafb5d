# `planned` chose a leader that its own `plan` listed as 1.7 times later

**Found by** the independent test of the planner.

**Symptom.** With 8 Wh more in each battery, the ground led, and the job took 1,126 s instead of about 650 s.

**Cause.** The cost model bounds the rounds by the battery of the path's leaders, although a drained leader hands over. It estimated 3,786 s for a candidate whose roll-out takes 710 s.
A candidate whose estimate was over three times the best roll-out was never rolled out.

**Fix.** That rule is removed: every candidate without a move is rolled out, until the best one has finished. A correction of this one error would have left the choice exposed to the next.
The job takes 757 s.

**Cost.** A search also rolls out a hopeless aggregator, for as much mission time as the best one needs.

**Test.** `test_planner_selects_the_faster_leader` in `tests/planning/test_uneven_fleets.py`.
