# The runs behind the published mission times

## Problem

The benchmark page mixed five commits. Most of its tables were those of version 0.3.0, whose jobs took five times as long as the present ones.
Repeating all of them would have cost over 50 core-hours, and about ten were available.

| Option | Outcome |
|---|---|
| Keep the old tables, with a warning | Rejected. A reader would quote them, and their ratios no longer hold: `mixed_incomes` gained 2.9x from moving then, and about 1.2x now. |
| Repeat everything on one seed | Rejected. One seed of `pairwise` gives anything from 2,182 s to 4,530 s. |
| Repeat the main tables on three seeds, and [move the rest here](mission-times-0.3.0.md) | Chosen. |

The runner lost its shards, its table of costs and its tile caches. A run no longer writes 9 GB of tiles, so one pool of in-process runs suffices.

## Fixed policies

These runs at 2717b634 were stopped before three seeds had finished, so the page omits them. All passed `check`. Cells are seconds, from seed 200 on.

| Scenario | `planned` | `none` | `full` |
|---|---|---|---|
| `low_energy` | 214; 270; 215 | 214; 251; 210 | 216; 253 |
| `mixed_incomes` | 2,141; 1,558; 1,750 | 2,094; 2,430 | 1,251; 5,071 |
| `fast` | 55; 57; 56 | 55; 57 | |
| `sparse` | 235; 229; 247 | 235; 229 | 247; 257 |
| `rings` | 2,474; 2,000; 1,337 | 11,113 | 2,716 |

`planned` loses to `full` on seed 200 of `mixed_incomes`, where it took twice its forecast. In `rings`, its lead over `full` on that seed is 1.10, below the limit of 1.4. Neither was traced.

## The choice of the site

At 2717b634, `planned` chose orbit in `pairwise` on two seeds, and was 1.26 and 1.39 times later than `downlink`. The limit of 1.15 had held before only because the orbit was slower.
The forecast of `downlink` was 1.4 times too long, because it ignored the ground's color jitter. With that corrected on seeds 100 and 101, the choice is right in all 18 runs.

## `full` in the built-in split mesh

A test required `planned` to move fewer tiles than `full` there. Since the path search models pauses, `full` is led from orbit, and ends after 2,740 s with only 1,376 tiles moved.
`planned` moves 4,576, and ends after 1,289 s. The count of `full` therefore no longer stands for a complete rebalancing. The test now requires that `planned` moves under a fifth of all tiles.
Its comparisons of the times are unchanged.

## UC Merced

This is `conv_net` to 0.78, in seconds, on seeds 200 to 204.

| Commit | 200 | 201 | 202 | 203 | 204 | Speed-up |
|---|---|---|---|---|---|---|
| 329698bb, the baseline | 1,357 | 616 | 692 | 554 | 943 | |
| 5e9e509 | 388 | 1,537 | 1,148 | | | 0.95 |
| 56c32149 | 617 | 486 | 378 | 374 | 1,465 | 1.37 |
| 2717b634, but 65738887 for seed 204 | 617 | 486 | 514 | 374 | 1,465 | 1.29 |

No change between the second and third rows was aimed at this job. The difference is mostly the noise of 210 validation images, so **1.37 does not show that the limit of 1.25 holds.**
Ten seeds were planned, and the baseline was stopped after five for lack of CPU time.

## The pretrained ResNet-18

With the solved head and tied updates, three runs at 56c32149 took 159, 205 and 190 s, and about 30 CPU minutes each. The one run with neither method ended its 28th round at 430 s.
The watchdog killed its leader and two other satellites five times, because it took a threaded server step of over 3 s for a hang. That bug has been fixed since. It cost two epochs, or about 20 s.
The ratio of 2.6 on that seed is far above the limit of 1.8, but it is one run, and a disturbed one. Neither method was run by itself.

## The study

The published study is of 1e7ce313. At 65738887, `downlink` repeated its accuracies exactly, and `planned` had 61.4, 82.3, 85.8 and 88.0 instead of 61.7, 82.4, 85.8 and 88.1. The federated baselines were not repeated.
