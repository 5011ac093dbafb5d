# Dividing a battery between relaying, training and moving

## Problem
In `low_energy` a satellite nets about 9 W and training draws 25 W. Training down to the floor leaves
satellites in eclipse unable to relay, and leaves nothing for moves. The method and the terms
"predicted", "trained" and "starting formula" are those of [round-deadline.md](round-deadline.md).

## The relay reserve
Training stops at a raised floor: a share of the mean net income through the next eclipse, plus a
number of model hops. I expected a large reserve to win. `low_energy`, `planned`, starting formula:

| Income share, hops | Predicted (4 seeds) | Trained (8 seeds) |
|---|---|---|
| 0.35, 8 | 5,125 s | |
| 0.2, 8 | 4,684 s | 4,968 s ±3% |
| 0.05, 4 | | 5,004 s ±3% |
| 0, 8 | 4,459 s | |
| 0, 2 | | 4,773 s ±3% |
| 0, 0 | 4,137 s | 4,373 s ±2% |

No reserve at all was 12% faster, but as a side effect. A satellite at its floor could not receive the
model, so it skipped a round, recharged and then trained whole rounds. With a reserve it stayed
eligible and trained shortened rounds for good. Progress depends on the local steps much more than
on the number of participants.

## Recharging
So the side effect became a rule: a satellite needs one batch's energy in store when the round starts.
If that would exclude more than half of the candidates, they train on the round's income.

| Gain of the rule alone | Without | With |
|---|---|---|
| Predicted, starting formula, reserve (0.2, 8) | 4,684 s | 4,118 s |
| Trained, starting formula, reserve (0.05, 4) | 5,004 s ±3% | 4,410 s ±2% |
| Trained, refitted predictor, reserve (0.15, 8), 7 and 8 seeds | 4,692 s ±2% | 4,470 s ±2% |

With the rule, the reserve is nearly free with eight stations, and it matters with two. Predicted,
refitted predictor, `planned`:

| Income share, hops | 60 satellites, 2 stations (8 seeds) | 600 satellites, 8 stations (3 seeds) |
|---|---|---|
| 0.2, 8 | 3,938 s | 3,558 s |
| **0.15, 8 (kept)** | **3,957 s** | |
| 0.05, 4 | 4,448 s | 3,533 s |
| 0, 4 | 4,890 s | 3,540 s |

Tuning on the benchmark scenario alone would have removed a mechanism that is worth 20% next to it.

## The price of surplus energy
A surplus watt-hour costs a share of a training watt-hour. The share hardly matters (predicted,
starting formula, 4 seeds, `planned`):

| Share | `shards` | `hot_spot` | Transfer energy, `hot_spot` |
|---|---|---|---|
| **0.02** | 934 s | 938 s | 325 Wh |
| 0.005 | 933 s | 937 s | 353 Wh |
| 0.001 | 933 s | 937 s | 369 Wh |

## Energy for the fixed policies
The first rule gives training its energy first, for every policy. In `low_energy` there is never a
surplus, so a fixed policy then moves almost nothing. Predicted, starting formula, 2 seeds:

| `low_energy` | Mission time | Moved |
|---|---|---|
| `none` | 9,085 s | 0 |
| `full`, surplus only | 9,023 s | 0.12% |
| `full`, with the profitable part of its demand allowed to displace training | 4,824 s | 1.30% |
| `planned` | 4,687 s | 1.76% |

Surplus only would have put `planned` at 0.52x of `full`. That ratio would measure a rule that
disables the baseline, so every policy gets the second treatment, and the ratio is 0.97x.

Two errors of mine also weakened `full` on `shards`. A background solve spent energy that the flows
under way had already claimed (972 s to 966 s, together with the 1.3x margin on the look-ahead).
Flows that were paid from the surplus were still withheld from training (966 s to 931 s).

## Restorations
They first got only the surplus, and the simulator found wiped satellites that never received a tile
in energy-bound jobs. They now get at least 10% of an epoch's radio time.
