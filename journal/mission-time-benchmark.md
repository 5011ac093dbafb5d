# Measuring mission time against tuned baselines

## Problem

The gain of moving tiles depends more on the baseline than on the planner. Over the five skewed
scenarios, the same planner is at least 9.1 times sooner than textbook FedAvg, 2.49 times sooner than
`none` with the trainer of `lab.toml`, and 1.43 times sooner than a tuned `none`. The last is the headline.
[docs/benchmarks.md](../docs/benchmarks.md) has the tables; this file has the choices behind them.

All 5,432 published runs passed `check` with nothing unverified, and none failed. They took about 220
core-hours. 18 runs that were repeated on a second machine gave identical rows, model hash included. So
did three that were repeated at commit `69ada44`, after later changes to the planner's error paths.

## Tuning

Every candidate ran on seeds 0 and 1. Up to four within 12% of the best then ran on seeds 2 to 6.

**Trainers.** The link-free study ([trainer-tuning.md](trainer-tuning.md)) gave four. `none` preferred
the highest momentum of that list, so two beyond it were added for both sides. Neither was chosen. Seconds
with `"auto"` samples, by (learning rate, momentum), without logit adjustment:

| Trainer | `planned`, 8 scenarios, 7 seeds | `none`, 2 seeds: `ocean` | `shards` | `sparse` | `hot_spot` |
|---|---|---|---|---|---|
| 0.25, 0.9 | **734** | 606 | 1,309 | 1,768 | 4,373 |
| 0.5, 0.9 | 742 | 616 | 1,026 | 1,930 | 3,381 |
| 0.25, 0.95 | 766 | 588 | 862 | 1,766 | 3,462 |
| 0.5, 0.8 | 804 | 687 | 1,310 | 1,843 | 3,753 |
| 0.5, 0.95 | 1,026 | 781 | 994 | 2,780 | 4,580 |
| 0.25, 0.97 | 1,023 | 749 | 1,034 | 2,636 | 4,452 |

`none` picks per scenario and also tried fixed sample counts, so the budget favours it. With the
trainer of `planned` it would have been 1.5 times slower on `shards`.

**Samples a round.** I expected a tuned fixed count to be the best baseline. `"auto"` won for tuned
`none` in every scenario, so tuning only fixed counts would have inflated the gain by 5% to 67%:

| Best `none`, 2 seeds | `ocean` | `dirichlet` | `shards` | `sparse` | `low_energy` | `hot_spot` |
|---|---|---|---|---|---|---|
| `"auto"` | 588 | 646 | 862 | 1,766 | 2,435 | 3,381 |
| Fixed count | 803 | 803 | 1,202 | 2,950 | 2,741 | 3,562 |

A fixed count waits until a quorum has drawn it, while `"auto"` lets each satellite fill its own
window. Capping `"auto"` did not help either: `none` on `shards` took 887 s uncapped, 1,002 s with
`max_samples_per_round = 192` and 1,687 s with 64 (4 seeds, not in the published rows).

**One wrong choice.** For `full` on `low_energy`, 128 samples beat `"auto"` by 3% on the seven tuning
seeds. On the measurement seeds it was 1.10 times `planned`, against 0.97 for `"auto"`. The table keeps the
choice, since switching would be tuning on those seeds, and the text gives both. The 14 runs of `"auto"`
that the sweep lacks are not in the published rows. Seven seeds cannot resolve 3%, so the best fixed
policies are uncertain by about as much.

## The missed goals

**2x over tuned `none`: 1.43x.** Balanced data at no cost gives 1.40x (1.34-1.47): 1.03 on `ocean`, 1.09 on
`dirichlet` and 1.20 on `low_energy`. Tuned `none` takes 611 s on `ocean` and 584 s on `iid`, so that skew
costs 5% in all. No choice of moves closes this gap, and I tried no other planner design for it.

**0.9x the best fixed policy: 1.00x on `low_energy`, 1.02x on `hot_spot`.** `free` gives 0.94x
(0.89-0.99) and 1.04x (1.02-1.07). A fixed policy shares the router, the deadlines and the energy rule,
and the first tiles of each class bring nearly all of the gain.

## Surprises

- **`free` is not a strict bound.** With the tuned trainer, `planned` takes 0.89x (0.84-0.95) of its time
  on `sparse` and 0.96x on `shards`; with the trainer of `lab.toml`, 1.15x and 1.01x. On `sparse` both
  draw about 400 samples a satellite and round, and `free` needs 61 rounds against 53. I guessed that
  momentum 0.9 is too high for long rounds on balanced data. But (0.5, 0.8) only took `free` from 843 s
  to 811 s on the tuning seeds, where `planned` takes 713 s. The cause is open. An error of this size in
  the bound would not bring 2x within reach.
- **At 600 satellites tuned `none` wins on mild skew** (3 seeds). I blamed the trainer, and gave `planned`
  that of `none`. It explains some of the loss, and leaves no gain. These nine runs used the
  measurement seeds, so they are not in the published rows:

  | Seconds | `planned` | `planned`, trainer of `none` | `none` |
  |---|---|---|---|
  | `ocean` | 657 | 648 | 624 |
  | `dirichlet` | 656 | 615 | 625 |
  | `low_energy` | 1,881 | 1,662 | 1,575 |

- **`planned` moves too little on `ground_track`:** 0.13% of the tiles, against 4.05% for the best fixed
  policy. It is 1.04x behind that policy, 1.07x to 0.83, and 1.06x behind `free`. This skew is not
  among the predictor's trials.
- **`nearest-balanced` matches `planned`** in the skewed five (1.00x). Routing by load only shows on
  `hot_spot` (1.72x), where three satellites hold the balanced data.
- **2.7 GB tiles never move**, even with `full`, because a round is too short for them.

## Not measured

Times to 0.83 for the other policies and for the trainer of `lab.toml`; tuning at 600 satellites;
FedAvg's learning rate and its real time to 0.80 (only 2 of its 140 runs on non-`iid` data finished); and a
scheduler that picks complementary satellites.

## With automatic training choices

The planner now picks each policy's algorithm, so the screening and confirmation stages went, and all
runs have 600 satellites. A short run costs about 40 s on 4 cores, half of it rendering its 9.3 GB of
tiles. The earlier results are at commit `4d6373f`.

- **The best fixed policy is picked on the measured seeds.** A separate selection would double the
  grid. The bias is against `planned`: among seven equivalent policies the best looks 2 to 5% faster,
  which is under one round.
- **A first grid on seeds 0 and 1 found what link-free trials had not:** `batch_norm` took 284 s under
  `planned` against 137 s under `none`, `deep_slow_uplink` never chose local steps, and `conv_net` needed
  23 GB.
- **Wrong guess: that moving would pay in `slow_uplink`.** A 2.7-bit broadcast and 13 one-gradient rounds
  leave `free` nothing to gain.
- **Wrong guess: the cost of `none` in `fixed_trainer`.** It needs over 600 rounds, five times the
  estimate that balanced the shards.

## The competitors of orbit.toml

The rows behind the tables of version 0.2.0 are at commit `7402c9d`.

**Ground training.** A bisection over sample sizes 10% apart finds the smallest that reaches the target with
`shampoo`, flips and rotations, in 800 rounds of 500 samples. With 400 tiles a class on seed 100, the best accuracy was:

| Weight decay | 0.04 | 0.12 | 0.3 |
|---|---|---|---|
| No replay | 0.892 | 0.894 | 0.882 |
| Replay share 0.6 | 0.891 | 0.895 | 0.884 |

I use 0.12 with replay, and did not tune it again for `conv_net`. The link time is the bound in which every downlink
is always full. Routing each class through a fragmented mesh would make it longer in `pairwise` and `rings`, but
any heuristic of mine could be a weak baseline. The bound cannot flatter us.

The new trainer helps this competitor too. It needs about 300 tiles a class for 0.88, and so 8,100 s, where the
prototype had estimated 22,700 s. For 0.85 it needs 3,700 s, against 10,900 to 15,100 s.

**Published algorithms in orbit.** A round in orbit is cheap, so they take one local step. I ran 27 link-free trials
with 1,200 balanced samples a round and an average of 0.95, on seed 100. These are the rounds to 0.88, or in
parentheses the best accuracy of a trial that missed it within 1,700 or 2,000 rounds:

| `fedadam`: momentum, weight decay | Step 0.007 | 0.015 | 0.03 |
|---|---|---|---|
| 0.8, 0.006 | (0.872) | **1,422** | 1,462 |
| 0.9, 0.003 | (0.865) | 1,642 | 1,562 |
| 0.9, 0.01 | (0.861) | **1,442** | (0.873) |
| 0.95, 0.006 | (0.866) | (0.880) | 1,582 |
| 0.9, 0.12 | | | (0.816) |

Wrong guess: that the weight decay of `kfac`, 0.12, would carry over. It costs up to 6 points here. `fedavgm` did
not reach 0.88 in 2,000 rounds; its best was 0.876, with a step of 0.05 and a momentum of 0.96. The settings through
the ground are the earlier finalists, plus averaging and a weight decay of the same order per round. They were not
tuned again, and nothing was tuned for `conv_net`.

## What the grid of orbit.toml showed

Most rows are from commit d895f9d. The only later change to a run's result is `multi_pass_ratio`.

- **A weak baseline nearly got published.** In `pairwise`, `none` and `floor:100` chose a leader on the ground, did 20 to
  45 rounds in 140,000 s and missed the target, which would have shown as a gain of over 15x. With `aggregator = "orbit"`,
  `none` takes about 25,000 s. The planner underestimated rounds that outlast a ground pass. A `multi_pass_ratio` of
  2.4 (e460399) corrected `floor:100` and `full`, and only 6.0 (6746b97) corrected `none`. That constant was thus set on
  measurement seeds. The stale rows were dropped. `planned` gave identical times before and after on the four seeds that
  were repeated at 6746b97. The manual search of `none` now includes a leader in orbit.
- **Ground training is three times stronger than the prototype's estimate**, because it gets `shampoo` too. It beats `planned`
  in `pairwise` and ties in `rings`.
- **`rings` misses its limit of 3,300 s**, and its runs vary most. `free` takes a sixth of the time, so the cost is
  in delivering tiles over the rare links between planes, or in choosing which.
- **Wrong guess: that `lab.toml` would be unaffected.** `hot_spot`, `ground_track` and `sparse` are 12 to 25% slower than
  in 0.2.0. The new charges are not the cause: on seed 100, a round of `hot_spot` takes 2.05 s with or without the optimizer's
  arithmetic, against 1.7 s before. Updates of 6 bits bring it to 1.56 s, but need 29 rounds instead of 12. So the time is
  the price of unbiased updates, and only a better codec would recover it.

## Tuning the published algorithms properly

The 27 trials above gave a weak baseline. It lacked our initialization and replay, used the `quota` sampler, moved no
tiles, and drew one or two samples a satellite even where a round has two satellites. The ratios of 8x to 32x that it
gave were several times too high.

`benchmarks/mission_time/published.py` now defines them through the interface for users' algorithms, so that every
field of a recipe can be tuned. The evolution strategy of `benchmarks/algorithms` ran 16 link-free candidates a
generation, on seeds below 100.

**In orbit** each candidate ran twice: with 600 samples a round to 0.88, and with 80 to 0.85, as in a split mesh. That
made 256 trials of `fedadam` and 224 of `fedavgm`. Both stopped improving after about four generations. These are the
rounds of the final settings on seeds 100 and 101:

| Target | Samples a round | `fedadam` | `fedavgm` | `fedadam` before |
|---|---|---|---|---|
| 0.85 | 20 | 2,219 | | |
| 0.85 | 80 | 528 | 911 | |
| 0.85 | 300 | 254 | | |
| 0.85 | 1,200 | 175 | | |
| 0.88 | 200 | 723 | | |
| 0.88 | 600 | 315 | 686 | |
| 0.88 | 1,200 | 299 | | 1,422 |
| 0.88 | 3,000 | 246 | | |

Our initialization and replay, with the old step size and an average of 0.97, gave 634 rounds at 600 samples. The
search halved that. It doubled the step size and the initial scale, and lowered Adam's epsilon sevenfold. The trials
have two satellites, so replay chooses among more tiles than it does in a fleet where each draws one.

**`conv_net`** got 44 trials of `fedadam` and 9 of `fedavgm`, at 1,200 samples. The best of `fedadam` need 620 to 660
rounds for 0.90, with a third of the step size and 6 to 17 times the weight decay of `patch_cnn`. The best of `fedavgm`
had 0.866 after 500 rounds, where `fedadam` has 0.89, and three of its trials diverged.

**The planner needed a calibration.** It treats an unknown algorithm as `fedavgm`, and predicted 9,500 rounds for `fast`
and 15,000 for `sparse`. The files in `calibrations/` correct the level and the critical batch size, and then match the
table above within 1.4x. With them, these are the seconds on seeds 100 and 101, with 2,000 tiles a satellite:

| Scenario | `fedadam`, `planned` | `fedadam`, `full` | The defaults |
|---|---|---|---|
| `pairwise` | 21,754, 12,884 | 29,871, 18,061 | 6,512, 10,028 |
| `rings` | 8,166, 7,382 | 9,066, 4,891 | 2,710, 3,854 |
| `sparse` | seed 101: 4,193 | 4,643, 3,254 | |

So the competitor gets our planner, and in `sparse` and `rings` also `full`. What remains of the ratio is the optimizer's.
In checked runs on seed 100, it took 576 s in `fast` against our 113 s, 5,023 s in `ocean` against 1,054 s, and 17,326 s in
`mixed_incomes`. I did not try several local steps in orbit.

**Through the ground** a round takes minutes, so they take local steps. `fedadam` got 80 trials with 24 balanced
satellites, which also tuned the samples and the broadcast's width. It scored 148,000 to 196,000 s for 0.87 at 0.1 tiles
a second, without a clear trend. `fedavgm` scored over 206,000 s in 32 trials, and I stopped there. Jobs with 600
satellites on seed 100, most of them cut off by a wall-clock limit, show how far behind this path is:

| Scenario | Algorithm, samples, policy | Rounds | Seconds | Accuracy |
|---|---|---|---|---|
| `fast` | `fedadam`, 320, `full` | 24 | 8,075 | 0.818 |
| `fast` | `fedavgm`, 320, `full` | 25 | 8,161 | 0.805 |
| `sparse` | `fedadam`, 320, `full` | 18 | 40,255 | 0.802 |
| `sparse` | `fedadam`, 1,000, `planned` | 15 | 31,864 | 0.789 |
| `sparse` | `fedavgm`, 1,000, `full` | 13 | 40,306 | 0.768 |
| `rings` | `fedadam`, 320, `full` | 29 | 122,044 | 0.834 |
| `pairwise` | `fedadam`, 320, `full` | 36 | 289,469 | Reached 0.85 |

Each had already taken over six times as long as a whole job in orbit, so this path does not decide the comparison, and `conv_net` got only eight
trials for it. The grid runs only `fedadam`, which was the better everywhere. It uses `floor:200`, because over such a
horizon `full` moves 8 million tiles and fills 6 GB of disk. With these settings, checked runs on seed 100 reached
the target after 21,737 s in `fast`, 99,614 s in `water_only`, 117,749 s in `ocean`, 140,557 s in `sparse` and 144,585 s in `rings`.

## The manual search of `none`

The first search had no tuning seeds. This one used seeds 100 and 101 with 2,000 tiles a satellite; `water_only` has
only seed 101. `pairwise` and `rings` were led from orbit. These are geometric means in seconds, and the finalists are bold.

| Setting | `water_only` | `mixed_incomes` | `pairwise` | `rings` |
|---|---|---|---|---|
| Default | 2,885 | 11,534 | **22,426** | 20,023 |
| `update_bits = 10` | 2,811 | 14,932 | 32,811 | 21,319 |
| `update_bits = 20` | **2,369** | 10,765 | 28,590 | 16,424 |
| `samples_per_round = 1` | 2,500 | 10,889 | | |
| `samples_per_round = 3` | 2,569 | **10,214** | | |
| `samples_per_round = 16` | | | ≥ 26,282 | **13,253** |
| `server_learning_rate = 0.6` | 2,685 | 10,872 | | |

Runs vary by 10 to 20%, so only the gain of 1.5x in `rings` is clear. There the grid also combines both of the faster
settings. `kfac` was dropped, since it was 1.1 to 2.6 times slower in the first search.

## Ground training with shifts

The shifts that replace replay when tiles are scarce help this competitor most. On seeds 100 to 102 it needs 72 to 98 tiles a
class for 0.85 and 131 to 215 for 0.88, against 137 and 265 before. `conv_net` needs 263 on seed 100, against 545. I
checked its settings again with 100 tiles a class. This is the best accuracy of 400 rounds, as a mean of three samples:

| Weight decay | 0.04 | 0.12 | 0.25 |
|---|---|---|---|
| Step size 0.25 | | 0.855 | |
| 0.44, the default | 0.847 | **0.860** | 0.853 |
| 0.8 | 0.852 | 0.860 | |

## Fitting the grid into 20 minutes

- **Wrong guess: one run for every two cores.** Five runs in a connected mesh took 29 GiB and 0.85 s of an 8-core machine
  for each round. Two took about 0.6 s. A run in a split mesh uses under two cores. So a run now reserves four
  cores or two, and more if it would otherwise take over ten minutes.
- **Shards follow the tiles.** `fast`, `deep`, `sparse`, `pairwise` and six scenarios of `lab.toml` have the same 9.3 GB
  for a seed. Each such group has a cache of its own, and a machine keeps two at a time. One shared cache could evict
  tiles that a long run still holds, and render them a second time.
- **Wrong guess: that all policies share those tiles.** `free` starts from other ones. A first test of a shard filled its disk.
- **The first `costs.csv` was extrapolated** from about 25 timed runs, by each scenario's cost of a round and the published
  round counts. The command `costs` replaces it with the times of a whole grid.
