# The earliest forecast wins

Times are mission seconds unless they are called CPU time. `sparse`, `rings` and `pairwise` have 1,000 tiles a satellite here, and each seed has its own start time.

## Problem
The first decision had five margins: 5% for a lease, 5% for a move, 1% for each doubling of its energy, 20% for each doubling by a stock, and a
further 5% for `floor:100` and `full`. A move also had to end its training sooner. [Each answered one scenario](roll-outs.md#margins). `plan` showed
forecasts without them, so it could list a candidate that was 1.8 times sooner than the chosen one.

## What the margins hid
I forced both candidates of `sparse` in real runs at commit e44cc8d8. The search proposed a stock on five of eight seeds.

| Seed | 102 | 103 | 105 | 107 | 108 | Geometric mean |
|---|---|---|---|---|---|---|
| No move: forecast; run | 367; 266 | 310; 352 | 303; 295 | 331; 357 | 321; 363 | |
| Stock: forecast; run | 270; 287 | 269; 286 | 266; 293 | 247; 252 | 223; 311 | |
| Stock over no move: forecast | 0.74 | 0.87 | 0.88 | 0.74 | 0.69 | 0.78 |
| The same: run | 1.08 | 0.81 | 0.99 | 0.71 | 0.86 | 0.88 |
| The same: energy | 3.4 | 2.7 | 2.6 | 2.1 | 2.7 | 2.7 |

So the margin of about 40% mixed two things.

- **A bias of the forecast.** Runs with a stock took a median of 1.06 times their forecast, and the eight without one 0.98 times. Scheduling every epoch of
  seed 102 gave 268 s against the strides' 270 s, so the strides are not the cause. I did not find what is.
- **A preference.** The stock does gain about a tenth there, for nearly three times the energy.

## Design
- **The bias is in the roll-out.** It needs (1 + transfer energy / training energy)^0.06 times the progress, which is 7% for these stocks. That depends only on what
  is scheduled, so `full` has the same forecast as a policy and as a candidate. Five runs of one scenario support the exponent, and it is extrapolated to other moves.
- **The selection has no margin.** It takes the least forecast. A tie goes to the smaller move, and then to the present aggregator. Only a change in mid-run
  must still save 10%, so that it is not reversed at the next review.
- **The preference is in the search.** It proposes a stock only if the path search predicts a gain of 20%, where it asked for 5%. That ratio of times is 0.88 to 0.93 on four seeds of
  `sparse`, and 0.02 to 0.18 in `rings`, `pairwise` and `split_mesh`. This is a threshold, and it was chosen for `sparse`. It gives up the tenth of the time above to save the energy.

On 40 generated fleets of 9 to 20 satellites, no listed candidate was sooner than the chosen one. `floor:100` and `full` are not rolled out where ideal data would gain
under 5%. Their own forecasts were sooner than that of `planned` in five fleets, by at most 1.2%.

## A recall target needs every class
On seed 1 of `split_mesh`, `planned` moved nothing and took 6,501 s against a forecast of 648 s. The margins were not the cause. The rule that stops the progress
without a class asked whether nine classes at a recall of 0.9 could reach the target of 0.8. It ignored `training.target_class_recall`. With that fixed, the forecast without
a move is 2,574 s. The planner moves 526 tiles, and the run takes 650 s against a forecast of 627 s.

## The loss to the data was overstated
`floor:100` and `full` are rolled out if balanced data would shorten the best roll-out. That comparison rated the balanced rounds with the predictor of the whole model, and
the real ones with that of their stage. It so found a loss of 12% even after 1.5 million moved tiles. With the stage's predictor, the first decision of `ocean` takes 0.8 s of
CPU time instead of 7 s or more.

## What failed
In `pairwise`, the forecast is often twice the run. The path ends near a station after about 2,300 s, the roll-out trains until about 2,800 s, and the next downlink is an orbit later.
Real runs often need fewer rounds than predicted, and then meet the first pass.

| Attempt | Result |
|---|---|
| Renew the path in a roll-out as often as a run does | Seeds 101 and 102 gave 5,657 and 5,747 s, against 5,817 and 5,747 s and runs of 3,299 and 5,844 s. It cost up to 3.6 s of CPU time. `rings` and `sparse` changed by under 8%. |
| Search the path for 1.3 or 1.7 times the progress | On eight seeds, 1.3 improved no forecast. 1.7 improved three to 2,515 to 3,467 s, and delayed four. As a second candidate it would gain about a fifth, for 3 s of CPU time. That was not built. |
| Value the stock 0.7, 5 or 15 times instead of twice in the path search | The path's finish was within 2% in 13 of 16 cases of `rings` and `pairwise`. The contacts limit `rings`, not this constant. |

A forecast whose rounds outlast a ground pass remains unstable. In the fleet of `test_forecast_work_limit.py`, a round adds between 0.1% and 2% of the job, depending on which pairs
pass the stations. The idle epochs after a skipped round start at 1 s, and use up the steps: 111 steps cover 19 rounds and 15% of the job. A stable figure needs a whole day of passes. A
model of one round for each pass, without the scheduler, could afford that.
