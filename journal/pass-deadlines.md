# Meeting a ground pass

Times are mission seconds in `pairwise` of `examples/orbit.toml`. Each seed has its own start time.

## Problem

A leader that meets one satellite at a time reaches the second station after about 2,300 s, and the first one again after about 5,500 s. Training also takes about 2,300 s.
Seeds 200 and 201 took 2,075 and 2,318 s at commit ec6a168, and 5,453 and 5,968 s at d332f8a.

**That was no regression.** At ec6a168 their forecasts were already 5,456 and 5,971 s. Both planners aimed at the later pass, and the earlier runs met the first one by chance.
Seeds 100 to 103 took 2,645, 3,299, 2,516 and 2,369 s at 1e7ce31, and two of their forecasts were near 6,000 s.

The logs showed two causes.

- **The planner undervalued rounds that lack a class.** It counted them up to a quarter of the job. With eight or nine of ten classes, [they do about half](scarce-tiles.md#rounds-without-some-classes).
  A renewed path therefore found the first pass out of reach, although the job needed only 0.57 to 0.88 of its predicted progress.
- **A path ignored a pass that it expected to miss.** It maximized the progress until the later one, and left the last route to the earlier one unused.

## Method

A real run takes 90 s of CPU time, and shows the accuracy only at its checkpoints. I instead let the real planner schedule every epoch, and trained its rounds link-free on the trainers' pooled tiles.
The model was evaluated every 45 s, and the planner saw no accuracy. The time is the routed arrival of three checkpoints that leave after the third evaluation at the target.

## Options

| Seed | 100 | 101 | 102 | 103 | 104 | 105 | 106 | 107 | Geometric mean | Mean progress at the target |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 2,588 | 3,298 | 2,438 | 2,368 | 5,448 | 4,288 | 2,238 | 6,118 | 3,343 | 0.72 |
| Rounds count up to 0.65 times the squared share of their classes | 2,588 | 3,298 | 2,398 | 2,128 | 5,448 | 3,718 | 2,238 | 2,668 | 2,910 | 0.93 |
| **That, and the path heads for the earlier pass** | 2,588 | 2,128 | 2,438 | 2,368 | 2,194 | 2,948 | 2,238 | 2,668 | **2,433** | 1.01 |

The last row also has the [refitted predictor](predictor-refit.md#a-second-refit).

The path search now also finds the earliest arrival of a job that needs 0.2 less progress. It takes that path if the predicted job would wait so long for its pass that its mission time grows by half.
A miss costs little, because the later pass leaves time to spare. The search needs no further slot, and a connected mesh never meets the condition.

## What did not help

- **The earlier pass without the larger credit.** On seeds 101 and 103 it never came into reach, and the first was 8% later. I had dropped it for that reason, and tried it again only after the credit.
- **Keeping the cheap crops until all classes have arrived.** Rounds without a class use up the crop stages, so the decisive rounds are 1.6 times as long. Holding the stage changed the end of training from 1,886 s to
  1,878 s on seed 103. The job waits for tiles of its last class, and not for arithmetic. On seed 101 the path changed, and the last class came 1,400 s later.
- **Pausing while a class is absent:** 2,014 s on that seed 103.

## What stands in the way

The last class reaches the leader after 980 to 2,130 s, and the target follows 400 to 1,200 s later. A job whose last class comes after about 2,000 s still misses the first pass.
Only satellites that the leader's plans reach send tiles, so [no other satellite collects for it](coverage.md#what-falls-short).

## A fast job in a slow mesh

After [the second refit](predictor-refit.md#a-second-refit), `none` became slower in the built-in `split_mesh`, which would have flattered `planned`. Its rounds take about 100 s in all, but its classes meet only every 1,000 s.
The path search then forgot each absent class within one slot, so no path finished and all were rated nearly alike. Slightly faster predicted rounds tipped five of 13 seeds towards a worse path.

Real rounds pause instead. If a typical cohort would reach that pause within one slot, and no path finishes, the search now runs again with the planner's own limit on the progress without a class.
A slot has 1.1 of the job in `split_mesh`, 0.18 in `rings` and 0.04 in `pairwise`, against that limit of 0.25. So only the first changes. I did not try the new model on the other two.

| `none` in `split_mesh`, seeds 100 to 111 | Real runs (s) | Forecasts (s) |
|---|---|---|
| Before the refit | 4,190 | 3,900 |
| After it | 5,680 | 4,410 |
| **With pauses** | 4,560 | 3,630 |

These are geometric means. Single runs take 2,600 to 16,000 s, so the first and last rows do not differ measurably.
