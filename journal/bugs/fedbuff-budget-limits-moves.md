# An unused budget limited the moves of a FedBuff job with a target (partly open)

**Found by** the independent tests of the inputs and of [the earlier fixes](ample-budget-changes-plans.md).

**Symptom.** A job needed 9.9 Wh, of which its moves took 5.9. With a budget of 1.5 times that, it moved fewer tiles. With a fixed duration, the first large move
waited for a forecast of 4,000 epochs: a run took 27 s instead of 8 s, and stalled if `cluster.stall_timeout_s` was 10.

**Cause.** With a target, moves stopped once the *whole job* had spent a quarter of the budget. The forecast went on after it had exceeded the budget.

## Why no rule is exact

Take two jobs that differ only in how fast they learn, with moves of 6 Wh and a budget of 7. One reaches its target with 1 Wh of training, so the budget must change nothing, and it must make all moves.
The other needs 4 Wh, so the moves must not end it, and it may make only half. The moves come before the first accuracy, so the planner sees the same state in both.
Only a prediction of the steps could separate them.

We tried the predictor of synchronous rounds, with `buffer_size` trainers, on seven variants of that job:

| Steps | | | | | | | |
|---|---|---|---|---|---|---|---|
| Predicted | 7.2 | 12.3 | 9.7 | 24.5 | 36.7 | 10.8 | 9.0 |
| Real | 3 | 8 | 3 | 5 | 24 | 5 | 7 |

It is 1.3 to 4.9 times too high, so it would reserve about as much as the rule below. It also knows no staleness, and where it is too low the moves would end the job. It is not used.

## Fix

`planning/fedbuff/move_budget.py` has the one rule. The log counts the moves' own energy (`Exchange.move_energy_wh`), so the training no longer uses up their share.

| The forecast without a budget | The training keeps |
|---|---|
| Stays within the budget up to the horizon | Its predicted energy |
| Exceeds it, with a target | As much as the moves request, but at most three quarters |
| Exceeds it, with a fixed duration | Three quarters |

So a budget of twice the *moves'* energy changes nothing, where it took up to four times the *job's*. A plain half for the moves was rejected: the job above needs 3.3 to 4 Wh to train, and reaches its target
with a budget of 5 Wh only if the moves get a quarter. With the rule above, a larger budget never leaves the training less.

The forecast stops once it has spent the budget, so it plans no more epochs than a fixed duration executes. With a target it plans at most 400. It also no longer extrapolates moves that happen once, which had inflated `plan`'s energy for long jobs.

**Cost.** The training of a job with a target is sure of half of the budget, not three quarters, if the moves can be completed with the rest. A run of format 8 counts its moves from its resumption on.

**Open.** A budget between the job's need and twice its moves' energy still limits the moves (`tests/known_issues/test_fedbuff_budget.py`).

**Tests.** The tests of FedBuff in `tests/planning/test_ample_budget.py`.

## Slow trainings ended the job at once

The independent test of the users' tasks found a job that ended with 0 of 5 Wh spent. A training is debited when it begins, and those of three slow satellites cost 18 Wh. An epoch that did not fit ended the job.
Such an epoch is now planned again, with an equal part of the remaining budget for each session, which shortens or omits the expensive trainings. The job reaches its target with 0.19 Wh. An epoch that fits is unchanged.

At first a shortened training could take its session's whole part. The independent test of the fixes showed a job that then spent 2.999 of 3 Wh, and could not return one update. A training now gets half of the part.
