# A budget that did not bind changed the plans

## Symptom
The independent tests of the planner, the modes and the open leads found three cases.

| Case | Without a budget | With one, before | After |
|---|---|---|---|
| One of eight satellites is 100 times as fast, and the budget is 10^6 Wh | 7.8 s, 0.06 Wh | 136.5 s, 3.93 Wh | 7.8 s, 0.06 Wh |
| A fixed duration of 20 s, and 10^15 Wh | 239,664 samples | 131,451 | 239,664 |
| FedBuff with `full`, and five times the training's need | | The job ends at time 0. | It trains until its horizon. |

## Cause
Five rules of the search and the scheduler asked whether the job had a budget, and not whether it was tight: the cap on a round's samples, the rounds without a mesh, the choice of trainers,
the direct moves and the energy of ground links. The cap also gave every satellite the samples of the median one, which the cost model scales by speed.
FedBuff limited its moves only by the batteries.

## Options

| Option | Verdict |
|---|---|
| Scale the cap by each satellite's speed | Needed, but it leaves the second case and the other four rules. |
| Give each rule a threshold on the budget | Five thresholds, and the next rule would forget its own. |
| **Decide without the budget first** | Chosen. It costs a second search if the budget binds. |

## Fix
`select_decision` returns the selection of the planner without a budget if the budget covers its best candidate, with the usual margin, until the target or the horizon. Otherwise it searches
as before, and sets `Decision.is_budget_binding`. Only that flag turns the scheduler's rules on. The cap scales with the speed.

With a fixed duration, a binding budget used to select the least energy to an accuracy of 1. A candidate is now rated by the training that both the horizon and the budget allow.
In the built-in scenario for 20 s, 3.5 Wh give 0.913 instead of 0.880, and 1 Wh gives 0.664 instead of 0.654.

FedBuff has no forecast of its need. Its moves shrink so that the job has spent at most a quarter of the budget after them.

## Cost
A decision under a binding budget takes two searches of wall-clock time, and the mission time of one. The messages of a lease state the budget, so an ample one still changes
the energy of a job in orbit by about one part in 10^9. If the predictor expects over 80 times the real need, a budget of 100 times that need still counts as binding.
A run of format 8 continues without the flag until its next decision.

## Test
`tests/planning/test_ample_budget.py` compares the plans of generated jobs without a budget and with 100 times their need. Six of its eight seeds failed before.
Its last test has the moves of FedBuff.

## Failures of this fix
The independent test of the inputs found that FedBuff's quarter applied to any budget. With 1.5 times its need, a job moved 335 tiles instead of 805, and reached 0.421 instead of 0.306.

| Option | Verdict |
|---|---|
| Shrink only a move that exceeds the remaining budget | An unused budget never changes the job, but several moves that fit can leave the training nothing. |
| Reserve the training's energy up to the horizon | A job with a target ends sooner, so an unused budget would still change it. |
| **The first rule, and with a fixed duration also the forecast without a budget** | Chosen. The quarter applies if the move does not fit, or the forecast exceeds the budget. |

The forecast runs once in each planning process, and only when a move would pass the quarter. It knows neither faults nor the labels of captures, so a budget within its error of the need can be misjudged.
The FedBuff test now also has a budget of 1.1 times the need.

At first, a job with a target made every move that fitted. The independent test of that fix showed a job whose moves took 7.9 of 8 Wh, and which trained no round, although it reached its target with 5 Wh.
That is worse than a changed result, so the quarter again applies to every job with a target (`test_fedbuff_with_a_target_keeps_energy_for_its_training`). A budget below four times the need can therefore still change such a job.
[A later fix](fedbuff-budget-limits-moves.md) narrows that. The same test found that the forecast plans up to 4,000 epochs even after it has exceeded the budget: a run of 60 satellites took 27 s instead of 8 s.

The review also found two tests that the fix had loosened. The end of the forecast under half of the energy is again bounded, by 15,500 s ± 10% (it was 10,000 s ± 20%, before the rounds became frugal).
The test of slow ground links again calls `select_first_decision`, with a budget that binds.
