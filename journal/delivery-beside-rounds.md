# Delivering tiles beside short rounds

## Problem
`floor:100` on `hot_spot` should arrive within 1.3x of its max-flow bound, and within 1.6x beside training
(`benchmarks/routing_hot_spot.py examples/lab.toml`). At de1bb2a it took 2.52x beside the default rounds of 2 s. With a
leader in orbit, 17% of the tiles were still missing after 900 s, which is 8x.

This looked like a regression, since 7402c9d published 1.37x to 1.54x. It was not. That commit takes 1.36x to 1.50x
beside `fedavgm` rounds of 5 s, and beside its own default rounds it had not finished after 500 s (4.3x to 4.7x).

All ratios below are of the planner alone at 600 satellites, tuned on seeds 0 to 7. The updates of `kfac` became narrower
during this work, and its rounds fell from 2.1 s to 1.6 s. Only figures in one row are comparable.

## Where the time went
- The last receivers are 20 to 50 satellites that lack a class and hang on a few slow links. Tiles filled 47% of
  those links. Updates took 15%, and the wait for the plan 12%.
- A linear program with that model traffic removed from the links already needs 1.29x to 1.41x.
- Forests had as few as 255 members. One absent relay blocks every long route.

## What was kept
| Change | Without | With |
|---|---|---|
| A forest keeps a satellite whose exact report time fits. The search's bound charges every hop for all reports, and was up to 0.45 s too early | 3.10 (orbit, 3 seeds) | 2.04 |
| A deadline costs more if it leaves out satellites with transfers, weight 1 | 4.48 (orbit, 3 seeds) | 2.04 |
| That weight at 3. Predicted times of `floor:100` rise by 0.3% on `fast` and 2.5% on `hot_spot` in orbit | 2.15 | 2.01 |
| Updates avoid the *bottlenecks*: the 5% of links with the highest dual price in the joint program | 1.80, 1.93, 1.78 (ground) | 1.69, 1.55, 1.55 |
| Parts of tiles fill the gaps on bottlenecks | 1.67 (ground, 4 seeds) | 1.59 |
| Later epochs are overbooked by 1.2, since updates vacate the bottlenecks | 1.56 (ground, 6 seeds) | 1.52 |
| Overbooking 1.35, and parts down to 0.8% of an epoch instead of 2% | 1.63 (ground, 5 seeds) | 1.59 |
| A link is booked to at most 1.1 of its time. The 15 s rounds of `orbit.toml` leave links almost idle, so a quarter of the routes could not fit, and the last receivers lost theirs at random. A cap of 1.0 costs `lab.toml` 2% | 1.67, 1.39, 1.70 (`orbit.toml`, seeds 0, 1, 5) | 1.53, 1.39, 1.44 |
| A solve starts at the epoch that can adopt it. In orbit, every third epoch had no routes | 2.25 (orbit, 2 seeds) | 2.17 |
| The premium follows the square of the priority, up to 200 instead of 30 | 1.30 (alone, worst of 6 seeds) | 1.26 |
| A fixed demand is cut to its useful part only while energy is scarce. It used to run in two phases, each with a tail. Measured with the first of the changes above | 1.55 (`fedavgm`, seed 1) | 1.34 |

Parts of tiles on all links gain another 0.01, but need 65% more hops in the plans. A premium of 1,000 gains 0.02 on the
worst seed, but `full` on `mixed_incomes` then wastes energy on detours: 4,708 s against 4,246 s over six seeds.

## What failed
| Tried | Result |
|---|---|
| Bounding each hop by a tenth of the reports, with the old search as fallback | 2.14. One marginal satellite caused the fallback. |
| Carrying unsent routes into the next plan, with or without debiting them | 2.11 to 2.29, against 2.11 to 2.17 |
| 1,000 iterations of the joint program | No change |
| Priority by a receiver's backlog, by a class's backlog or by distance; packing the rarest class or the bottlenecks first | Within 0.05 either way |
| Penalizing updates in proportion to the dual price, or by the routes of lagging receivers | 1.73 to 1.84; 1.53 to 1.75 |
| Remembering the bottlenecks of earlier solves | 1.74 to 1.70 over eight runs. Not worth the state. |
| Assuming that absent satellites return in the next epoch | 2.15 to 2.02 in orbit, but it would also route through suspects |
| A bottleneck share of 10%, a threefold penalty on updates, overbooking by 1.6, or parts down to 0.3% of an epoch | 1.65 to 1.71 on seed 0, against 1.66 |
| The first round of `orbit.toml` waits for its solve | 175 s to 163 s without the cap on overbooking, and nothing with it |
| No link time for replicas | Within the noise |

## Result
At 54072f1. Seeds 10 to 12 were not used for tuning.

| Beside | Limit | Seeds 0, 1, 2 | Seeds 10, 11, 12 |
|---|---|---|---|
| Nothing | 1.3 | 1.23, 1.12, 1.22 | 1.08, 1.16, 1.12 |
| `fedavgm`, led from the ground | 1.6 | 1.35, 1.31, 1.27 | 1.14, 1.23, 1.22 |
| `fedavgm`, led from orbit | 1.6 | 1.44, 1.41, 1.33 | 1.45, 1.27, 1.23 |
| The default rounds, which the ground leads | 1.6 | **1.66**, 1.55, 1.55 | 1.31, 1.46, 1.37 |
| The default algorithm, led from orbit | 1.6 | **2.12, 1.97, 1.84** | **1.98, 2.21, 1.86** |

At fb7b817, with the cap on overbooking, seeds 200 to 209 give:

| Beside | Geometric mean | Range | Seeds over the limit |
|---|---|---|---|
| Nothing | 1.18 | 1.13 to 1.29 | None |
| The default rounds of `orbit.toml`, which a satellite leads | 1.52 | 1.40 to 1.79 | Two |
| The default rounds of `lab.toml` | 1.57 | 1.45 to 1.66 | Four |

The first epoch's transfers are within 2.2% of the joint optimum, from 4.7% (`benchmarks/routing_quality.py`, `fedavgm`).
The cost is CPU time: at 5,184 satellites, the slowest epoch of `floor:100` takes 2.8 s instead of 1.5 s.

## What remains
A satellite may send tiles only once its whole BROADCAST hop has arrived, which is 15% of a ground-led round and 20% in
orbit. Starting after the plan's own bits would give 1.56, 1.47 and 1.49 instead of 1.68, 1.57 and 1.59, and 1.92 instead
of 2.17 in orbit. It was not built. The protocol dates a plan and its energy debit at the end of the first piece of the
model, so tiles would spend energy before the debit, and the checker's causality rule would have to be relaxed.

Reserving that interval from the previous epoch would need no new message. But the forests ignore reserved hops, so the next
broadcast would cut those tiles.

In orbit, all updates converge on one satellite, so they cross every cut, and a solve takes 4 s instead of 1 s.
