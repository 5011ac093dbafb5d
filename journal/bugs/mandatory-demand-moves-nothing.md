# A mandatory demand moved no tile

## Symptom
The independent test of the clients found two jobs that ended without a move or a message.

| Case | Before | After |
|---|---|---|
| Batteries 0.3 Wh above the reserve, an income below the training's power, and a table of five tiles | 0 tiles. The same with `full` and `floor:5`. | 5 |
| A user's demand whose gains are all negative | 0 tiles | 1,040 |

## Cause
A fixed policy got only the energy that training could not use, unless the search expected its move to save time. A comparison thus labelled an unmoved run `full`.
The ranks of a mandatory demand were its gains over the largest one, which assumed that they are positive.

## Options

| Option | Verdict |
|---|---|
| All fixed policies take their energy before the training | `full` would stop the training for as long as it moves, which would flatter `planned`. Not built. |
| All get a small share | A user's table or mandatory demand is promised whatever its cost. |
| **A user's demand comes first, and a built-in policy gets a tenth** | Chosen. |

## Fix
`table:FILE` and a user's mandatory demand may spend all spare energy. A built-in policy may spend a tenth of it in each solve, or one tile's energy if that is more, as restorations do.
The moves of `planned` are unchanged. Negative gains are shifted so that the lowest is 0.

## Cost
Where energy limits the training, a built-in policy now takes some of it, and can be later than before. That was not measured on the benchmarks.
A tile that costs more than a drained satellite has spare in one interval still waits.

## Test
`tests/planning/test_mandatory_demand.py`

## Failure of this fix
The independent test of the inputs found that `training.energy_budget_wh` still cancelled the moves. With half of the job's need, a user's policy and `full` moved 0 tiles. They now move 320 and 1,252.
The fix had raised only the batteries' allowances, and the plan was then scaled to what the training left of the budget.

A user's demand may now spend the whole remaining budget. A built-in policy may move until the job has spent a tenth of the budget, and after that with a tenth of each interval's part of it.
A tenth of the remainder in each solve was rejected, since repeated solves would drain the budget. The training loses what the moves spend.
The test is `test_a_fixed_policy_moves_tiles_although_the_training_needs_the_whole_budget`.
