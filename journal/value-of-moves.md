# When to solve, and what a move is worth

This is the design of commit 4d6373f. [joint-plan.md](joint-plan.md) replaced its valuation.

The method and the terms "predicted", "trained" and "starting formula" are those of
[round-deadline.md](round-deadline.md).

## Too few distinct tiles
With the refitted predictor, `low_energy` chose about 170 samples a round and `planned` moved just the
17 tiles a class that fill that quota. Predicted, that was within 1% of balanced data. Trained, it was
15% behind. I first blamed the short rounds, but `free` used rounds of the same size. The predictor
sees counts, and a satellite with exactly its quota trains on the same tiles in all 200 rounds.

| `low_energy`, trained | Seeds | Mission time | Moved |
|---|---|---|---|
| `free` | 8 | 3,893 s ±3% | 0 |
| `planned`, valued at the round's own size | 8 | 4,470 s ±2% | 0.42% |
| The same with 400 samples a round | 7 | 4,127 s ±3% | 0.94% |
| The same with 640 samples a round | 8 | 4,540 s ±3% | 1.61% |
| `floor:50` | 8 | 4,132 s ±3% | 1.22% |
| `floor:100` | 8 | 4,123 s ±2% | 2.03% |
| `planned`, valued at 4,000 distinct tiles a class, at most 4x the quota | 8 | 4,221 s ±2% | 1.50% |
| **The same, at most (predicted rounds / 50)x the quota** | 16 | **4,032 s ±3%** | 1.38% |

The last two rows differ within their noise. The bound changed because a fixed 4x raised the built-in
23-round scenario's move from 6% to 11% and its forecast from 134 s to 142 s. The constants 4,000 and
50 come from this one scenario and data set. A predictor that sees held counts would be the proper
fix. The forecast for `low_energy` is still 11% low (3,579 s).

## Solve intervals
Flows first covered 75 s. Such a plan fills whole cells in its first epoch instead of sending the first
tiles of every class. Starting at 20 s took `shards` from 904 s to 900 s and `hot_spot` from 913 s to
906 s, and `sparse` from 1,131 s to 1,138 s (predicted, 3 seeds).

It also made the first epoch run a blocking and a background solve: 977 ms of CPU at 600 satellites. An
epoch now solves once (540 ms), and blocking flows last at least two rounds.

With `planning_s = 300`, `ocean` at 600 takes 1,052 s against 993 s (predicted, one seed).

## The end of `full-first`
The phase first ended when nothing could move. A few single tiles then held it up for orbits, partly
because of a rounding margin in the packer that has since been fixed. It now ends at 0.1% of the tiles.
Predicted, starting formula; two seeds before and one after:

| Scenario | Until nothing moves | Until 0.1% remain |
|---|---|---|
| `ocean` | 20,576 s | 10,721 s |
| `hot_spot` | 19,928 s | 7,397 s |
| `ground_track` | 17,663 s | 2,551 s |

The first column would have inflated the gain over this baseline 2 to 7 times.

## How much is left
Predicted seconds with the final planner, 2 seeds:

| Scenario | `none` | `full` | `floor:100` | `planned` | `free` |
|---|---|---|---|---|---|
| `ocean` | 1,124 | 896 | 894 | 894 | 889 |
| `dirichlet` | 1,388 | 899 | 896 | 896 | 889 |
| `shards` | 6,694 | 913 | 910 | 910 | 889 |
| `sparse` | 8,452 | 1,315 | 1,152 | 1,137 | 1,025 |
| `low_energy` | 5,928 | 3,680 | 3,755 | 3,684 | 3,636 |
| `hot_spot` | 7,499 | 914 | 912 | 913 | 889 |
| `ground_track` | 1,111 | 1,039 | 1,103 | 1,040 | 1,034 |
| `iid` | 889 | 889 | 889 | 889 | 889 |

Trained, 8 seeds: `hot_spot` took 904 s ±2% with `planned`, 924 s ±2% with `full` and 933 s ±3% with
`floor:400`. `ground_track` took 1,144, 1,136 and 1,261 s, each ±4%.

A fixed policy that gets the same deadlines, rarest-first routing and energy rule is nearly as fast as
`planned`. On `hot_spot` and `low_energy` even `free` is only 0.97x and 0.99x of the best of these, so no
choice of moves reaches 0.9x. What `planned` adds is that it needs no parameter, and that it moves
less: on `hot_spot` 441 Wh against the 1,090 Wh of `full`.

## The forecast
Scheduling every epoch of `full` at 600 satellites takes seconds, mostly in solves and packing. The
forecast drafts a sample of the rounds and spreads each solve over an interval that grows 2.5x. Against
the table above it is within 3%, except for `sparse` with `none` (5% low) and `full` (5% high), and
`low_energy` (3% low, 9% with `none`).

`plan` first drew its curve from `fraction:0.01` and `fraction:0.05`, which need three or four solves
each. Two floors, and no new demand for 1,500 s after an empty one, took it from 5.9 s to 3.7 s of CPU at 600.
