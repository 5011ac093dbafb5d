# Choosing the algorithm, the trainers and the moves together

"Trained" below means the real planner on the real contact plan, with link-free training of each
scheduled round. "Forecast" means the planner and the predictor alone. Scenarios have 600 satellites
unless noted. The recipes were still being tuned, so compare figures only within a table.

## The problem
`planned` valued each satellite and class on its own, for one fixed trainer. Two things broke.

- With 315 tiles a satellite, the marginal value of a badly skewed satellite's own tiles was negative,
  so it gave all of them away. Each solve moved the reference point: 32,730 handoffs of 18,900 tiles,
  and half of the fleet empty. The gains also cost satellites x classes^3: 83 s for 300 classes.
- With several algorithms a tile has no marginal value. One gradient a round gains nothing from it,
  and local steps pay only after a whole move.

## The design
Compare whole moves on a grid of floor x receiver count, each with its own best algorithm, round size
and trainer share, and hand the router only the winner. That needs nothing but `predict_rounds`, so
the analytic gains and the probing of custom predictors are gone. The price is that every class has
the same floor, unless it is scarce.

Churn is excluded by construction: no satellite offers its own tiles below the floor or requests a
class that it has given away. In the 315-tile case, handoffs exceeded the net move by 1.6%.

## What each part gains

| Change | Evidence |
|---|---|
| Fewer receivers | 40 kbit/s uplink, forecast: 75 receivers and 37,800 tiles give 986 s, against 1,397 s unmoved and 899 s for `free`. The same floor on all 600 is 8 times the tiles. |
| Delivery before round 1 | A first round on skewed data adds almost nothing to later local steps (see below). Built-in scenario, trained: 74 s on three seeds; `full`, which overlaps, 70, 87 and 89 s. The epoch is charged `round_overhead_s`. |
| The first move must save a round | With 3% alone, `ocean` moved 8,980 tiles in a job of 13 rounds for no measured gain. Now it moves none. |
| 0.3% per doubling of a move | With 3 kB tiles, energy no longer limits the floor, and it rose to 2,000 for a quota of 200. |
| Early exit, and dropping algorithms that even free balancing cannot make the best | Forecast of `hot_spot`: 5.6 s of CPU before and 1.6 s after, together with the row about the first move. |

## Changing the algorithm
Rounds to 0.80 on balanced data, 30 satellites, two seeds. "Additive" assumes that progress carries over.

| Sequence | Measured | Additive |
|---|---|---|
| `kfac`; `local_kfac`; `local_soap`; `soap` alone | 12.5; 8.5; 19.5; 31.5 | |
| 1 `kfac`, then `local_kfac` | 9.5 | 8.8 |
| 3 `kfac`, then `local_kfac` | 10.5 | 9.5 |
| 10 `soap`, then `kfac` | 21 | 18.5 |
| 7 `local_soap`, then `kfac` | 15.5 | 15 |
| 5 `kfac`, then `soap` | 21.5 | 24 |
| 5 `kfac`, then `local_soap` | 20.5 | 16.7 |

With the final recipes, `kfac` and `local_kfac` replace each other almost for free, and a change to
either SOAP drops the accuracy from 0.75 to 0.46. A constant penalty was not enough: with one station
two algorithms alternated 23 times, losing about 0.04 at each change to SOAP. The penalty now grows
fivefold with each change, and a change to SOAP costs twice a run from scratch.

## One station
About 15 satellites are in reach, each for a minute, and each holds water and one other class. Trained
seconds to 0.85 on seeds 0, 1 and 2. Single seeds vary a lot, so only large differences mean anything.

| Design | `none` | `planned` |
|---|---|---|
| Rounds wait until all classes are covered (forecast, seed 0) | 1,228 | 1,219 |
| Never wait, `kfac` | 784, 750, over 1,073 | 675, 458, 1,386 |
| Wait only if that beats the coming contacts, and skip poor rounds, `kfac` | 737, 517, 1,201 | 500, 465, 693 |
| The same with `auto`, and moves that complete while the receiver is in reach | | 471, 487, 875 |
| Supply every satellite in reach; floor = one round's samples | 736, 500, 846 | 394, 449, 610 |
| Floor x the turnover of the satellites | | 383, 231, 662 |
| **No backoff between solves, no extra switch penalty** | | **335, 272, 460** |
| `full`, at the fourth row's commit | | 403, 399, 450 |
| `free` with `kfac`, two seeds | 142, 169 | |

`planned` spent 133, 95 and 135 Wh on tiles, and `full` 196, 269 and 206 Wh.

- The first row was a lock-in: one round waited 235 s, its overhead then made long local rounds look
  best, and those waited again. A lower measured overhead is now adopted at once, a higher one slowly.
- I guessed that rounds without some classes were harmless, since their logits are masked. Five rounds
  on four satellites took the accuracy from 0.79 to 0.73.
- The search for one best move lost to `full`. It credits a move only to its receivers, which leave
  within a minute, although the next solve supplies their successors.
- `free` stays twice as fast. A class can be sent only once a holder is in reach, and on seed 0 the
  first round with all ten ends after about 100 s. Preparing satellites before they come into reach
  needs a plan to get to them first; that was not built.

## BatchNorm
Frozen statistics were first used only with `none`. In real runs, `none` then took 137 s, `floor:100`
121 s and `planned` 284 s: it moved 0.33% of the tiles, which the predictor wrongly took to be enough. The
statistics are now frozen whenever round 1 is skewed. Offering both recipes could gain about 10%, but
needs more BatchNorm trials than the fit has.

## Why `planned` sometimes beats `free`
`free` bounds the expected time, not each seed's. Its satellites hold other tiles, so it draws other
batches, and a run ends at the third whole round above a noisy threshold. On `shards`, where nothing
moves, real runs of `free` took 24 s on two seeds and `none` 24 and 20 s, with all predicted at 20 s.
One round is 8% of such a job.

## The forecast
The second loop is gone; the forecast calls `schedule_epoch`. Rolling all epochs takes 1 to 6 s of CPU
in connected meshes and up to 30 s with one station, so it stops after 400 epochs or 250,000 hops and
extrapolates the second half. On the standard scenarios it said 20 to 33 s, and real runs took 19 to 31 s.

## The energy budget
Forecast for `ocean`: 21 s at 158 Wh, 27 s within 79 Wh, 32 s within 40 Wh and 47 s within 20 Wh.

## The built-in scenario
On fast links the old one took 13 s, moved or not. Candidates, trained:

| Change | `none` | `planned` | Verdict |
|---|---|---|---|
| `hot_spot` to 0.90 | 55 | 51 | Small gain, and needs a water class in the user's images |
| 50 kbit/s uplink, target 0.90 | 1,688 to 3,306 | 913 to 1,249 | 0.90 is at the ceiling for EuroSAT |
| `round_overhead_s = 20` | 127 to 148 | 115 | No real cause |
| 400 kbit/s, 500 tiles/s, 786 kB tiles | 101 to 116 | 76 | Restoring one disk takes 17 hours of uplink |
| **The same with 49 kB tiles** | the same | **74** | Moves 20% |
