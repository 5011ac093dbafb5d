# The ground started its training late, and misjudged its plateau

**Found by** the independent test of the modes. We found the third case while we tried a fix for the first.

| Case | Before | After |
|---|---|---|
| 180 captures in 60 s | The first round at 4,320 s, which is 5% of the horizon | At 37 s, and the target at 44 s |
| One of 101 tiles is lost, and the target is too high | Rounds until the horizon | `plateau` |
| A first pass brings 280 of 2,000 tiles, and the next one is at 1,500 s | `plateau` at 111 s, with an accuracy of 0.62 | The job waits for the pass |

## The first round

**Cause.** It waits for 20 tiles a class, or for half of the job's tiles. That second bound was skipped in every job with captures, as was the rule that trains without pauses once the orbit is empty.
A budget that paid for fewer tiles had the same effect.

**Failed attempt.** Starting once no tile had arrived for half of the time so far needs no knowledge of the cause. But it also fires between two passes. With 39 tiles from the first pass, a job made 879 rounds
instead of 89, and was no sooner (1,557 s against 1,566 s).

**Fix.** The imaging plan says how many captures are still to come, and both rules count them. The first round is also due once the budget has refused a further downlink and none is under way.

**What remains.** If most of a small job's tiles are on satellites that never answer, the first round still waits for 5% of the horizon.

## The plateau

**Cause.** The detector saw only the tiles in orbit, and took all of them as reached. So one lost tile was all of its class, and tiles that had not come down yet counted as trained on.

**Fix.** The ground is one more owner, and in its rounds the only one that is reached. The detector's usual rules then apply: it skips rounds while over a fifth of a class is unavailable, and for one day it waits while over a fifth is unreached.

**Cost.** A job whose budget leaves most tiles in orbit, and whose target is too high, now runs for a day or to its horizon. Its rounds then follow each other only after 5% of the time so far.

**Tests.** `tests/planning/ground/test_training_period.py`, and `test_first_round_follows_the_last_tile_that_the_budget_pays_for` in `test_downlink_policy.py` beside it.
