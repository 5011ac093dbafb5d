# The wall-clock time of forecasts and of the first plan

## Problem
On 8 cores, `plan` must take under 15 s for every scenario of `orbit.toml`, and `validate` and `report` under 10 s.
`rings` took 27.0 s to plan and 16.3 s to validate. With 10,476 satellites no plan may take over 5 s, and one took 6.0 s.

All three commands wait for a forecast. With cached forecasts, `report` takes about 4 s. The profile of a forecast is flat:
of 14.7 s in `rings`, searches took 6.8 s, drafts of rounds 3.6 s and the supply of tiles 2.8 s, with contacts at 1.2 s among them.

## Changes that keep the answers
These are single runs on a shared host, so compare only within a row.

| Change | Before | After |
|---|---|---|
| Subtree sums and hop times use pointer jumping, since the trees of a ring are deep (`rings`, `full`) | 2.3 s | about 0.8 s |
| The pooled sampler loops over classes instead of reducing along a short axis (600 and 10,476 satellites) | 0.46 and 7.6 ms | 0.24 and 3.9 ms |
| The heap keeps freed memory (`mixed_incomes`) | 10.2 s | 9.5 s |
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
- In a split mesh, the limit of 150,000 hops never applied, although an epoch takes as long to plan. Such an epoch now counts as two hops
  a satellite, which gives 125 epochs at 600 satellites. Fleets of up to 468 satellites keep their 160.
- A baseline in a split mesh gets 72 epochs at 600 satellites, and 160 up to 267. **This is a trade.** Its predicted time is noisier, as
  the table shows. But in `rings` and `pairwise`, even 160 epochs cover only 10% to 60% of a baseline's run.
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
