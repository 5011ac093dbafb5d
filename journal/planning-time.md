# The wall-clock time of forecasts and of the first plan

## Problem
On 8 cores, `plan` must take under 15 s for every scenario of `orbit.toml`, and `validate` and `report` under 10 s.
`rings` took 27.0 s to plan and 16.3 s to validate. With 10,476 satellites no plan may take over 5 s, and one took 6.0 s.

All three commands wait for a forecast. With cached forecasts, `report` takes 4 to 6 s. The profile of a forecast is flat:
of 14.7 s in `rings`, searches took 6.8 s, drafts of rounds 3.6 s and the supply of tiles 2.8 s, with contacts at 1.2 s among them.

## Changes that keep the answers
These are single runs on a shared host, so compare only within a row.

| Change | Before | After |
|---|---|---|
| Subtree sums and hop times use pointer jumping, since the trees of a ring are deep (`rings`, `full`) | 2.3 s | about 0.8 s |
| The pooled sampler loops over classes instead of reducing along a short axis (600 and 10,476 satellites) | 0.46 and 7.6 ms | 0.24 and 3.9 ms |
| The heap keeps freed memory (`mixed_incomes`) | 10.2 s | 9.5 s |
| The supply skips groups outside the forest, and group sums use `bincount` (`rings`, 90 epochs, profiled) | 2.0 and 0.36 s | 1.1 and 0.09 s |
| Imported modules are frozen for the garbage collector | Collections took 0.1 to 0.5 s | not timed by itself |
| Income and floors are cached for recent times | 0.3 to 0.9 s of lookups | not timed by itself |
| `plan` computes its energy curve and algorithm table beside the forecasts, a forecast its interval beside its median, and `report` its figures beside the baselines | | not timed by itself |

The local deadline search is in [scheduler-rules.md](scheduler-rules.md). All of this left `rings` at 21 s to plan and 18 s to report.

## Shorter forecasts
Predicted mission time in seconds, by the number of epochs that are scheduled before the cost model takes over:

| Job | 32 | 48 | 64 | 160 | Wall-clock time at 64 and 160 |
|---|---|---|---|---|---|
| `mixed_incomes`, `planned` | 3,300 | 3,354 | 3,394 | 3,566 | 5.3 and 6.1 s |
| `mixed_incomes`, `full` | 3,418 | 3,499 | 3,561 | 3,820 | 3.9 and 5.2 s |
| `rings`, `planned` | 1,904 | 1,904 | 1,904 | 1,996 | 5.2 and 12.0 s |
| `rings`, `full`, seeds 0, 1, 2 | 4,236, 4,544, 4,712 | 3,343, 4,496, 4,691 | 3,355, 4,482, 3,121 | 3,346, 3,629, 3,130 | 8.2 and 12.9 s |
| `rings`, `none`, seeds 0, 1, 2 | 3,631, 18,601, 9,920 | 21,647, 10,423, 12,370 | 12,043, 33,256, 12,400 | 7,831, 19,097, 16,100 | 5.1 and 10.8 s |
| `pairwise`, `full` | 10,757 | 11,200 | 11,043 | 11,612 | 3.8 and 10.8 s |
| `sparse`, `full`, seeds 0, 1, 2 | 969, 1,197, 966 | 1,208, 1,297, 1,008 | 1,890, 1,099, 1,084 | 1,187, 1,077, 1,101 | 3.6 and 11.1 s |

- In a connected mesh, a short forecast is biased: the cost model is too optimistic about energy. Those forecasts keep their length.
- In a split mesh, the limit of 150,000 hops never applied, although an epoch takes as long to plan. Such an epoch now counts as 2.5 hops
  a satellite, which gives 100 epochs at 600 satellites. Fleets of up to 375 satellites keep their 160.
- A baseline in a split mesh gets 56 epochs at 600 satellites, and 160 up to 208. **This is a trade.** Its predicted time is noisier, as
  the table shows. But in `rings` and `pairwise`, even 160 epochs cover only 10% to 60% of a baseline's run.
- A baseline of 600 satellites solves its routes every 45 s. With 60 s, `full` in `low_energy` took 6.0 s to forecast instead of 9.9 s. Its predicted
  time changed by under 2.5% in seven scenarios, but from 3,350 to 2,304 s in `rings`, and its moved tiles by up to 42%.
- `validate` reports no time. With 24 epochs it predicted 196, 346 and 596 rounds for `mixed_incomes`, `rings` and `pairwise`, against 126,
  294 and 501 with 160, and the runs took 141, 175 and 366. It now schedules 16 from 200 satellites on, and errs towards more disk.

## What failed
- **No further searches in a forecast.** I expected a third of the time. It saved 0 to 25%, and `mixed_incomes` took 16.4 s instead of 9.5 s.
  It also changed `full` there by 13%.
- **Generating contacts in a worker** was not built. The first search needs most of them at once, so it could hide only about 0.8 s.

## The first plan at 10,476 satellites
Of 36 plans with 0.3% to 2% suspects and their failed links, only the first is slow. The others take 0.13 to 0.6 s, including
those with a search. The first one also builds the planner. On the shared host, with the profiler off:

| Change | Building the planner | The first plan |
|---|---|---|
| With the faster sampler | 0.78 s | 1.59 s |
| The links before time 0 are simulated while the world checks its idle load | 0.34 s | |
| The relay reserve reuses the knots of the income profile, instead of building a week of them again | | 1.14 s |

The first of these moves work out of the plan more than it removes it: loading the inputs went from 1.8 to 2.3 s in that run.
The wait for the next uplink read 1,000 s of contacts to find one bit, which took another 0.8 s. It now starts with 16 s.

## Results
Seconds on an otherwise idle 8-core virtual machine, with the images cached and the forecasts not. Its speed varied by about 30%
from minute to minute. A range is three runs, and the rest are single runs from the last few commits.

| Scenario | `validate` | `plan` | `report` |
|---|---|---|---|
| `ocean` | 3.6 | 11.1 | 8.2 |
| `low_energy` | 3.9 | 11.0 | 9.1 |
| `water_only` | 4.5 | 11.6 | 8.1 |
| `mixed_incomes` | 6.2 | 11.5 | 8.3 |
| `fast` | 3.5 | 8.9 | 7.3 |
| `deep` | 6.4 to 7.1 | 9.9 to 11.7 | 6.3 |
| `sparse` | 3.9 | 10.1 | 6.5 |
| `pairwise` | 5.7 | 10.6 | 7.7 |
| `rings` | 5.1 and 5.5 | 10.7 to 12.4 | 9.5 |

An earlier run of `deep` took 8.2 and 13.5 s. The Python function `plan` took 7.6 to 10.2 s in four scenarios. The aim of two thirds of
each limit is missed for most of `plan` and `report`. The first command on a data source also decodes the images, for about 4.5 s:
with an empty cache, `validate` took 9.4 to 10.3 s for `rings`, and `plan` 16.1 s. The first plan at 10,476 satellites takes 1.09 to 1.45 s, and once
took 1.9 s. Building the planner takes another 0.4 to 0.6 s, in the launcher.
