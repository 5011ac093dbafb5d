# A faster processor enlarged the checkpoints on a slow downlink

**Found by** [the planner's test on small fleets](../small-fleets.md), in fleet 119.

**Symptom.** With one processor 500 times as fast, the job took 156 s instead of 101 s. The model was good enough after 5 s, and the rest was the downlink at 5 Mbit/s.

**Cause.** A leader releases its stage after 1.5 times the job's predicted rounds without an accuracy, so that it does not stall out of the ground's reach. This leader was in reach, and
passed all stages before its first checkpoint had arrived. Its next checkpoints were twice as large.

**Fix.** With a fitted predictor, the rule applies only while the leader reaches no station. Without one, nothing says that the stage suffices, and each stage would cost a further evaluation.

| Target | Fleet | Before (s) | After (s) |
|---|---|---|---|
| 0.7 | As drawn | 101 | 101 |
| 0.7 | With the fast processor | 156 | 101 |
| 0.88 | As drawn | 175 | 175 |
| 0.88 | With the fast processor | 137 | 101 |

**Cost.** A stage that does stall behind a slow downlink is released one evaluation later. No measured job showed that.

**Test.** `test_a_leader_that_outruns_an_open_downlink_keeps_its_stage` in `tests/planning/test_stage_choice.py`.
