# A job with a fixed duration was planned for an accuracy of 1

## Symptom
The independent tests of the training, the modes and the clients found five wrong answers.

| Case | Before | After |
|---|---|---|
| Tied kernels cannot separate the classes | All 132 rounds stay `tied`: 0.223, where the whole model has about 0.91 | 0.917 |
| Four slow satellites, 600 s | No round, exit status 0, 0.112 | 10 rounds, 0.477 |
| The ground is 100 times as fast | `planned` trains in orbit: 0.161 | On the ground: 0.643 |
| `full` for 40 s on ample batteries | No tile moves. | 1,252 tiles |
| The same with 40 times the needed budget | No tile moves. | 1,252 tiles |

## Cause
Without a target, the predictor counted the rounds to its ceiling. Such a model needs huge rounds and far more tiles than any fleet has. So the rounds were as long as the horizon,
every fleet counted as short of tiles, and batteries and budgets were kept for a job that would last for days. The choice of the site compared two such extrapolations.

## Options

| Option | Verdict |
|---|---|
| Only end each round by the horizon | The job then trains, but in a few huge rounds. |
| Let the search's remaining progress be what the last decision makes by the horizon | The first decision has no such rate, and the rounds stay sized for the ceiling. Not built. |
| Predict the rounds for the accuracy at the horizon itself | A roll-out ends at its target, so a good candidate would be ranked by its arrival instead of by what it delivers. Not built. |
| **Predict them for the accuracy after twice the horizon** | Chosen. |

## Fix
- `estimate_horizon_accuracy` bisects the cost model's time on ideal data, once for each job. The built-in predictor counts the rounds to that accuracy. It depends on neither the policy nor the budget,
  so all methods of a comparison share it. A job that could reach the ceiling in twice its horizon keeps the old target.
- `compute_executed_share` says how much of a predicted outcome the job executes. The batteries' reserve, the budget, the moves' demand and the reviews all use it.
- A round with automatic samples ends by the horizon, and the site with more progress at the horizon wins.
- No forecast excuses a flat accuracy, as was already so on the ground. With a target, scarce tiles no longer excuse one below half of the target, unless a class is absent.
  That slowed the study, so [rare classes now excuse one](rare-classes-release-fixed-duration-stage.md).

The built-in scenario, with one seed:

| Settings | Test accuracy before | After | Rounds before | After |
|---|---|---|---|---|
| 3 s | 0.187 | 0.177 | 2 | 2 |
| 10 s | 0.744 | 0.802 | 13 | 14 |
| 200 s, 5 tiles/s, led by the ground | 0.811 | 0.852 | 8 | 19 |
| 600 s, 1 tile/s | 0.810 | 0.879 | 14 | 23 |
| 2,400 s, 1 tile/s | 0.914 | 0.914 | 46 | 46 |

`planned` in the study, with seed 200:

| | 1 h | 6 h | 12 h | 24 h | Rounds | Energy | Wall-clock time on one shared core |
|---|---|---|---|---|---|---|---|
| Before | 0.619 | 0.818 | 0.869 | 0.894 | 402 | 3,094 Wh | 298 s |
| After | 0.608 | 0.821 | 0.872 | 0.899 | 1,141 | 2,795 Wh | 527 s |

## Cost
Each process that plans such a job builds one more search, and evaluates it five times. The rounds are smaller, so a job has more of them and takes longer to simulate.
A user's predictor has no target to set, and is used as before.

## Test
`tests/planning/test_horizon.py`, and `test_a_flat_accuracy_releases_no_stage_if_scarce_tiles_explain_it`.
