# The search proposes, roll-outs price, and the pace corrects

Times are mission seconds unless they are called CPU time. CPU times were taken on a shared machine, and vary by half.
"Fleet N" is fleet N of the development suite of `benchmarks/planner`, on training seed 101. A figure that is called
*exact* schedules every epoch under the same decision and predictor, and trains nothing.

## Problem
Three models estimated a round: the cost model, the path search and the scheduler. The first two decided, and the third
made the forecast. So `plan` could print that `none` was up to twice as fast as its own choice, in 3 of 61 random fleets.
[Verification](bugs/lease-to-permanent-pair.md) had patched three cases, and the path search had exceptions for downlinks,
classes and tile counts. Five expected failures were the next counterexamples. Only one rule ever corrected a choice
during a run, after 1.45 times the predicted time.

## Design
- `proposals.py` asks the search for a few decisions. Those of `planned` include those of `none` unchanged.
- `rollout.py` runs the real planner under one decision. `selection.py` takes the earliest finish.
- The forecast is the winner's roll-out. So `planned` is no later than `none` by construction, with one exception: a
  candidate is skipped if the cost model takes three times as long as the best roll-out, even on ideal data.
- `review.py` stores eight milestones of the roll-out in the planner's state, and searches again only behind them.

## Making a roll-out cheap
An exact forecast took 3 to 24 s of CPU time, of which half went to the searches of each fifth of the job. Rounds were about to become
2 to 6 times shorter, and a decision has up to seven candidates.

| Option | Outcome |
|---|---|
| Exact epochs up to a limit, and then the cost model | That was the old forecast. The part after the limit has the errors that pricing should remove. |
| Stretch the job: one epoch with k times the bits and the arithmetic | Not built. A stretched epoch outlasts contacts that the real rounds fit into, and reaches satellites that they do not. |
| **Draft one real round, and repeat it** (`strides.py`) | Chosen. The router already assumes that later epochs resemble the drafted one, so one solve covers the stride. |

A stride is a twenty-fourth of the job. It doubles twice while the pace is steady, and lasts at most 90 s while tiles move.

| Job | Steps of the roll-out; exact | End of training, over the exact one |
|---|---|---|
| `ocean`; `fast` | 10; 83 and 10; 57 | 0.99; 1.00 |
| `water_only`, with floors | 12; 86 | 1.00 |
| `pairwise`, with a stock | 50; 398 | 1.01 |
| `rings`, with a stock | 43; 248 | 1.18 |
| `sparse` | 24; 146 | 0.88 |
| `mixed_incomes`, with floors | 55; 133 | 1.10 |
| Fleets 0, 12, 15, 18, 22, 23 and 26, without a move | 10 to 16; 29 to 110 | 0.99 to 1.01 |
| Fleets 8, 16 and 25, without a move | 13 to 27; 53 to 242 | 1.05, 1.01 and 0.89 |
| Fleet 16, with a stock; under `floor:100` | 28; 67 and 28; 84 | 0.70; 0.39 |

The last row is no sampling bias. The cohort of that fleet dissolves at 450 s, and the exact run was 20% short of its end then. Such cliffs make
any forecast uncertain, since real jobs also vary by a quarter in their rounds.

### What went wrong on the way
- **Strides drained the batteries to zero.** The next sample then found no affordable round, and a whole stride idled. `mixed_incomes` came out
  1.32 times too late. A stride now leaves what its first round had, and honors the downlink reserves: 1.10.
- **Luck at a ground pass chose moves.** In fleets 8 and 16, a stock trained no faster than no move, but ended nearer to a pass. A first move
  must now also end its training sooner.
- **Extrapolations chose moves.** On 72 satellites in pairs with rounds of 1,400 s, `none` was extrapolated to 185,000 s from 12 rounds, and
  to 247,000 s from 39. `full` came out at 113,000 s from 9 rounds. Unfinished roll-outs are now compared on their common interval too. They remain the least exact forecasts.
- **Rolling out `floor:100` and `full` for every job** made the first decision take 15 s of CPU time in `water_only`, and 26 s in `mixed_incomes`. My first bound
  used the cost model's gain from ideal data, and blamed any further delay on the data. Training stages then made the cost model 30% too early
  in `ocean`, which cost 11 s instead of 0.8 s. The bound is now measured on the roll-out itself: each sampled round is rated again with balanced tiles.
- **Floors used up the work limit before the stock had its turn.** `rings` then chose floors at 3,347 s over a stock at 1,967 s. The stock now comes first.
- **Jobs that cannot reach their target.** With predictions of 1e19 rounds, a satellite with two classes beat a pair with four. Candidates that miss the horizon are ranked
  by the progress that they deliver, and below a thousandth of the job by their classes first.
- **A custom policy can change its demand in every epoch.** Strides halved the energy of a test policy that swaps tiles every 20 s. Such policies get exact epochs for half of the step limit.
- **Strides skipped the rounds that wait for an overdue class.** With training stages, `sparse` came out about a fifth too early on twelve seeds. A stride now ends when a class becomes
  overdue, and is half as long in a cohort of under half the fleet, which left about 6%. I also suspected the waits themselves, which took a fifth of one job. But waiting after 20% of the job
  instead of 5% changed ten real runs by a geometric mean of 0.99, so that rule stays.
- **A stock was extrapolated to 67 million seconds.** It trains little until its last class arrives, and in `rings` the steps ran out just before that, so the ground was chosen at 13,494 s. Reviews with 32 steps
  gave up a stock in the same way. Strides now follow the length of the path, reviews have the full limit, and the path's finish bounds an unfinished roll-out. On eight seeds of `rings`, seven
  roll-outs then ended within 5% of the exact ones, and one was 1.48 times too late.

## Margins
Only the margin for a change in mid-run remains. [The earliest forecast now wins](ranking.md).

| Margin | Before | Now | Reason |
|---|---|---|---|
| A lease | 20% | 5% | It offset the cost model's optimism. Above the margin for a move, a move on the ground could beat a sooner lease. Without any, ties went to orbit, where rounds are only provisional. |
| A change in mid-run | 30% | 10% | The roll-out includes the handover, the uplink and the optimizer's restart. |
| A first move | 5% | 5%, and 1% for each doubling of the energy | That is about the error of a roll-out. |
| A stock | 10% by the path search | 5% of the training time, and 20% for each doubling of the energy | See below. |

The first version treated a stock as any move. In `sparse` with 1,000 tiles a satellite and varied start times, it then chose one on five of ten seeds, for predicted gains
of 8% to 44%. The real runs took 1.09, 1.75, 1.01, 0.98 and 0.47 times as long as `none`, a geometric mean of 0.98, and spent 1.7 to 5.6 times the energy. I did not trace why
the gain does not appear. The higher margin rejects all five. It applies only against no move: applied against floors too, it made `pairwise` take floors that were predicted to
train 1.6 times as long. `plan` can therefore list a stock that is predicted to be sooner and is not chosen.

On 61 random fleets of 12 to 60 satellites, the forecast of `planned` was never later than that of `none`, and up to 10 times sooner. It was at most 1.07 times
that of `floor:100` or `full`, which the margin for a move explains. These are other fleets than the earlier 61, whose generator was not kept.

The search and its roll-outs are charged one `planner.planning_s`. A charge for each roll-out would start `planned` later than `none`, and so break the
ranking by itself. It would also add several seconds to jobs of 20 s. A run that keeps its pace now searches once instead of five times. `planner.planning_s = "measured"` charges the real time.

## Leaders
The path search had to guess whether a group behind slow links should lead. It now returns one path that avoids such groups and one that prefers them,
and the roll-outs decide. That removed the conditions on downlinks, classes, arithmetic and 30 times the tiles. A move table and a downlink after the
horizon each get a second path in the same way. Six expected failures passed without a rule of their own.

## The pace
The delay of an aggregator is the larger of two times: what its rounds have lost by failing or ending late, and how long the next milestone has been overdue.
A candidate of that aggregator is charged the measured ratio on its remaining training, but no more than the delay so far. A stall may end at any moment, and this
bounds the loss to about twice that of the best choice in hindsight.

- Exempting every new leader from the delay made the lease visit one satellite after another, and never return to the ground. The n-th replacement now removes only 1/n of it.
- The first version applied the ratio to the final delivery too, and gave a lease back for ground rounds of 250 s.
- A slow leader searched a new path in every epoch, and so never reached the handover. An excluded leader now keeps its path.
- "A quarter more than the decision's remaining rounds" fired eight times in the last half of an overdue job. It is now a quarter of the whole job.

## Tiles that will be drawn
A satellite requests at most the tiles that it will draw in 1.45 times the predicted rounds, counting the turns that it sits out. A stock has no such cap,
because its tiles pass through satellites on their way. In fleet 13 it made 58,789 handoffs, and the run took 582 s against 622 s with floors.

Under a budget, a move used to get up to half of the remaining energy whatever the rounds needed. It now gets what they and the lease leave.

## Rounds while a stock lacks a class
In the built-in `split_mesh`, the leader trained about 400 rounds on eight classes, and released its cheap stages meanwhile. It took 2,016 s, against 1,997 s under `full`.
Pausing once a class has been absent for a quarter of the job gave 1,290 s in 64 rounds. One seed each of `rings` and `pairwise` went from 1,910 to 1,143 s and from 2,116 to 5,819 s, on slightly
different commits. That decides nothing, so the pause applies only under `training.target_class_recall`. It deserves a proper measurement for `rings`.

Seed 1 of `split_mesh` remains a bad choice. The roll-outs predicted 648 s without a move and 628 s with a stock, so nothing moved. The accuracy then reached 0.85 with a recall of 0 in one class,
the reviews took a stock late, and the run took 6,501 s.

## Real runs
Twelve development fleets were run before the training stages and the refit of the predictor, on the in-process engine with `check`. The trainer changed slightly between the two rows.

| Fleet | 0 | 8 | 12 | 13 | 15 | 16 | 18 | 20 | 22 | 23 | 25 | 26 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| The cost model decides | 1,274 | 1,942 | 2,476 | 622 | 273 | 484 | 458 | 21,361 | 50 | 104 | 10,014 | 164 |
| Roll-outs decide | 1,567 | 1,267 | 2,255 | 582 | 303 | 461 | 488 | 21,861 | 53 | 104 | 10,920 | 142 |
| Their forecast | 1,181 | 845 | 1,953 | 623 | 276 | 457 | 490 | 83,332 | 48 | 110 | 6,292 | 143 |

The mission times are equal within the noise of single runs. What has been gained is the agreement of plan and forecast, and the cases of the expected failures.
The forecast's median error was 8.7%, and 9 of the 12 runs lay in its 90% interval. The exact roll-out of fleet 20 was far too late as well, so that error is the predictor's.

With stages, `rings` is limited by the arrival of the last class at the leader. In two exact runs, that took until about 2,600 s of 2,775 s, and 1,950 s of 2,185 s. Nothing here brings it sooner.
A second candidate with a smaller stock, or tiles that travel ahead of the leader, would be the next things to try.

A first decision takes about 0.8 s of CPU time in `ocean`, 3 s in `water_only`, 3 to 6 s in `sparse`, and 7 to 15 s in `pairwise`, `rings` and `mixed_incomes`. In the fleet like Planet's it took 6 to 8 s. Path
searches, the cost model and the roll-outs each have about a third of that, so the goal of 2 s needs all three to be faster.

## Not changed
A transfer can still start over 240 s after its solve if no newer plan can reach its satellites. [Only moving nothing avoids that](leads-in-orbit-and-planning.md).

## A late lease is the ground's delay
The first test of the pace rule in a real run slowed all stations to a hundredth. The ground rightly granted a lease, which then arrived 130 s late over the same uplinks. The new leader counted
that as its own delay and gave the lease back, twice, and the job took 662 s. I first guessed that it had forgotten the stations' measured rates, but storing them changed nothing.
The delay until a lease arrives now counts against the ground.

A leader in orbit whose own links are slow is not replaced, since it plans around them and loses no round. In one run its rounds took 24 s instead of 9 s. Comparing it with another leader
gained nothing there, because the handover took 70 s on those links.

## The first solve takes time
A stride delivered its tiles at once, although a leader in orbit first solves for 4 s. With a target of 0.7 in the built-in scenario, `plan` therefore predicted 4.2 s under a budget of 0.62 Wh, and 6 s without one. The runs took
12.7 s and 6 s. Strides now move nothing until the first solve has ended, and the forecast is 7.4 s. Under 0.3 Wh it is 7.8 s, for a run of 7.4 s. The remaining error under 0.62 Wh is one epoch of 5.6 s that only moves tiles.
