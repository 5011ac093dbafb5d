# The mission times of version 0.3.0

These tables were the published benchmark at commit 64ebc22. They compare far more settings than any later measurement, so they are kept as evidence
for [the benchmark's design](mission-time-benchmark.md). They predate [the corrected charges](charge-scales.md), under which a round of `ocean` is
1.23 times shorter, and [the growing kernels](growing-kernels.md). Commit 1e7ce313 has each run in `benchmarks/mission_time/results/runs.csv`,
and the stages that repeat them.

## Defaults

The target is 0.88, except in `deep` (0.90) and in `sparse`, `pairwise` and `rings` (0.85).

| Scenario | Seeds | Time (s) | Energy (Wh) | Rounds | Moved | Test accuracy |
|---|---|---|---|---|---|---|
| `ocean` | 10 | 1,137 ±7% | 4,651 | 73 | 0.00% | 0.876 |
| `low_energy` | 10 | 1,399 ±11% | 4,546 | 82 | 0.00% | 0.877 |
| `water_only` † | 10 | 1,179 ±10% | 5,120 | 76 | 0.27% | 0.875 |
| `mixed_incomes` † | 10 | 3,471 ±7% | 4,042 | 116 | 0.17% | 0.878 |
| `fast` | 10 | 133 ±10% | 857 | 55 | 0.00% | 0.877 |
| `deep` | 5 | 248 ±8% | 1,590 | 114 | 0.00% | 0.906 |
| `sparse` | 10 | 1,238 ±12% | 230 | 150 | 0.11% | 0.849 |
| `pairwise` † | 10 | 7,045 ±19% | 178 | 420 | 0.12% | 0.851 |
| `rings` † | 10 | 2,512 ±21% | 635 | 255 | 0.14% | 0.851 |
| `ocean`, 60 satellites | 10 | 6,968 ±10% | 2,842 | 210 | 0.00% | 0.876 |
| `fast`, 60 satellites | 10 | 486 ±12% | 270 | 102 | 0.00% | 0.878 |

## Policies

Every policy gets the algorithm, leader and participants that the planner chooses for its own placement. "Best `none`"
is the fastest of the default and, in the † scenarios, the finalists of a [manual search](mission-time-benchmark.md#the-manual-search-of-none).
`full` moves every surplus over the global class mix. `free` starts from balanced data at no cost, and has five seeds.

| Scenario | `planned` (s) | Best `none` | `none` | `full` | `floor:100` | `free` | Wh: `planned` / `none` / `full` |
|---|---|---|---|---|---|---|---|
| `ocean` | 1,137 ±7% | 1.00 (1.00-1.00) | 1.00 (1.00-1.00) | 0.97 (0.89-1.06) | 0.93 (0.85-1.01) | 0.98 (0.79-1.22) | 4,651 / 4,651 / 16,907 |
| `low_energy` | 1,399 ±11% | 0.96 (0.87-1.05) | 0.96 (0.87-1.05) | 1.03 (0.89-1.19) | 1.04 (0.88-1.21) | 0.95 (0.83-1.09) | 4,546 / 4,407 / 5,877 |
| `water_only` † | 1,179 ±10% | 1.89 (1.71-2.08) | 1.89 (1.71-2.08) | 1.09 (0.98-1.21) | 1.01 (0.92-1.11) | 0.95 (0.78-1.16) | 5,120 / 9,238 / 17,790 |
| `mixed_incomes` † | 3,471 ±7% | 2.90 (2.72-3.09) | 2.90 (2.72-3.09) | 1.09 (0.96-1.23) | 1.02 (0.96-1.09) | 0.95 (0.76-1.18) | 4,042 / 4,973 / 4,486 |
| `fast` | 133 ±10% | 1.00 (1.00-1.00) | 1.00 (1.00-1.00) | 1.36 (1.22-1.52) | 1.12 (1.02-1.22) | 1.04 (0.90-1.20) | 857 / 857 / 9,802 |
| `deep` | 248 ±8% | 1.00 (1.00-1.00) | 1.00 (1.00-1.00) | 1.22 (1.10-1.35) | 1.02 (0.80-1.30) | 0.83 (0.72-0.96) | 1,590 / 1,590 / 12,032 |
| `sparse` | 1,238 ±12% | 0.94 (0.79-1.12) | 0.94 (0.79-1.12) | 0.99 (0.87-1.14) | 0.95 (0.83-1.09) | 0.84 (0.65-1.10) | 230 / 123 / 655 |
| `pairwise` † | 7,045 ±19% | 3.98 (3.14-5.06) | 3.98 (3.14-5.06) | 1.67 (1.36-2.03) | 1.73 (1.47-2.03) | 0.65 (0.39-1.09) | 178 / 382 / 409 |
| `rings` † | 2,512 ±21% | 4.06 (3.08-5.36) | 4.06 (3.08-5.36) | 2.00 (1.62-2.46) | 1.90 (1.57-2.31) | 0.24 (0.20-0.29) | 635 / 1,551 / 1,628 |

In a connected mesh, `planned` ties with the best fixed policy, and spends no more energy on transfers. It is 1.7x to 1.9x
sooner in `pairwise` and `rings`. **In `sparse` it moves tiles without a gain**, and so spends almost twice the energy of `none`. Split meshes has the present figures.
Rounds can wait for satellites that have transfers, which is predicted to cost `floor:100` up to 6% in short jobs.

| Scenario | `planned` (s) | Best fixed policy | Its ratio | Transfer Wh: `planned` / best |
|---|---|---|---|---|
| `ocean` | 1,137 ±7% | `floor:100` | 0.93 (0.85-1.01) | 0 / 1,279 |
| `low_energy` | 1,399 ±11% | `none` | 0.96 (0.87-1.05) | 0 / 0 |
| `water_only` † | 1,179 ±10% | `floor:100` | 1.01 (0.92-1.11) | 250 / 4,297 |
| `mixed_incomes` † | 3,471 ±7% | `floor:100` | 1.02 (0.96-1.09) | 115 / 122 |
| `fast` | 133 ±10% | `none` | 1.00 (1.00-1.00) | 0 / 0 |
| `deep` | 248 ±8% | `none` | 1.00 (1.00-1.00) | 0 / 0 |
| `sparse` | 1,238 ±12% | `none` | 0.94 (0.79-1.12) | 116 / 0 |
| `pairwise` † | 7,045 ±19% | `full` | 1.67 (1.36-2.03) | 85 / 260 |
| `rings` † | 2,512 ±21% | `floor:100` | 1.90 (1.57-2.31) | 327 / 793 |
| All of `orbit.toml` |  |  | 1.10 (1.02-1.19) |  |
| `dove` | 1,189 ±6% | `floor:100` | 0.95 (0.82-1.11) | 10 / 11 |

`dove` is [examples/dove.toml](../examples/dove.toml), with 96 satellites.

## When moving pays

Each row changes one setting, and has three seeds. Moving gains more with slow processors, fast links and few
links between planes.

| Scenario | Change | `planned` (s) | `none` | Moved |
|---|---|---|---|---|
| `rings` † | `links.cross_plane_share=0.1` | 498 | 1.19 | 0.07% |
| `rings` † | `links.cross_plane_share=0.5` | 96 | 1.00 | 0.00% |
| `sparse` | `links.max_range_km=1000` | 1,468 | 1.01 | 0.11% |
| `sparse` | `links.max_range_km=1800` | 852 | 1.00 | 0.08% |
| `water_only` † | `training.tiles_per_s=0.5` | 328 | 1.51 | 0.27% |
| `water_only` † | `training.tiles_per_s=2` | 140 | 1.55 | 0.14% |
| `water_only` † | `links.min_rate_bps=2e+08 links.max_rate_bps=5e+08` | 1,329 | 2.03 | 0.27% |
| `water_only` † | `links.min_rate_bps=5e+09 links.max_rate_bps=1.25e+10` | 1,000 | 2.37 | 0.27% |
| `rings` † | `links.min_rate_bps=2e+08 links.max_rate_bps=5e+08` | 6,211 | 2.45 | 0.05% |
| `rings` † | `links.min_rate_bps=5e+09 links.max_rate_bps=1.25e+10` | 1,586 | 6.49 | 0.31% |

## Published algorithms

These are tuned runs of `fedadam`, which beat `fedavgm` wherever [about 650 tuning trials](mission-time-benchmark.md#tuning-the-published-algorithms-properly)
compared them. It differs from its paper, and gets our augmentation,
initialization, averaging and weight decay. In orbit it takes one local step, and also gets our sampler, replay and planner.
Those cells have two to four seeds, and the cells through the ground have one.

| Scenario | Through the ground (s) | Led from orbit (s) | Best over `planned` | Its energy (Wh) |
|---|---|---|---|---|
| `ocean` | 117,839 | 5,216 | 4.84 | 23,267 |
| `low_energy` | 144,659 | 8,197 | 6.41 | 17,193 |
| `water_only` † | 98,534 | 4,546 | 3.96 | 20,876 |
| `mixed_incomes` † | ≥ 149,922 [1] | 13,825 | 4.19 | 16,240 |
| `fast` | 17,280 | 602 | 4.85 | 4,248 |
| `deep` | ≥ 9,956 [1] | 1,166 | 4.90 | 7,698 |
| `sparse` | 84,203 | 3,565 | 2.95 | 1,711 |
| `pairwise` † | 290,921 | 19,632 | 2.62 | 581 |
| `rings` † | 124,151 | 5,535 | 2.14 | 1,705 |

## Prediction

This compares the time that the planner predicts at the start with the time that the run takes.

| Runs | Reached | No time predicted | Median error | Worst | In the 90% interval |
|---|---|---|---|---|---|
| `orbit.toml`, `planned` | 85 | 0 | 8% | 46% | 96% |
| `orbit.toml`, `none` | 85 | 1 | 13% | 174% | 93% |
| `lab.toml`, `planned` | 112 | 0 | 8% | 31% | 100% |
| `lab.toml`, `none` | 42 | 0 | 7% | 27% | 100% |

On [40 small random jobs](random-jobs.md#the-measurement), the defaults reach every target. They take 1.02x the time of the
best of seven simple alternatives, and at most 1.25x. That alternative is selected on another training seed. The median error of
their predictions is 5%, and the 90% interval covers 79 of 80 runs.

## Fast ground links

[examples/lab.toml](../examples/lab.toml) has sixteen ground links of 1 Gbit/s. With those, **training on the
ground is nearly as soon as training in orbit** in `ocean`, and takes a fraction of the satellites' energy. The other scenarios have no such measurement.

| Scenario | Version 0.2.0 (s) | `planned` (s) | `none` | Moved |
|---|---|---|---|---|
| `ocean` | 22 | 19 | 1.00 | 0.00% |
| `dirichlet` | 22 | 19 | 1.00 | 0.00% |
| `shards` | 21 | 20 | 1.00 | 0.00% |
| `sparse` | 25 | 23 | 1.00 | 0.00% |
| `low_energy` | 28 | 24 | 1.00 | 0.00% |
| `hot_spot` | 21 | 19 | 1.00 | 0.00% |
| `ground_track` | 21 | 19 | 1.00 | 0.00% |
| `iid` | 21 | 19 | 1.00 | 0.00% |
| `slow_uplink` | 277 | 20 | 1.00 | 0.00% |
| `deep_slow_uplink` | 1,039 | 73 | 1.00 | 0.00% |
| `one_station` | 271 | 177 | 1.03 | 0.01% |
| `deep` | 180 | 71 | 1.00 | 0.00% |
| `batch_norm` | 152 | 70 | 1.00 | 0.00% |
| `fixed_trainer` | 724 | 701 | 5.52 | 1.28% |

`planned` has ten seeds, or three with a deep model or `fixed_trainer`, and `none` has three. Three figures that were
published for version 0.2.0 were too high:

- Its update codec handicapped the policy `none`, and so overstated what moving gains. Without the codec, a gain
  of 1.7x on three long jobs fell to about 1.05x.
- On 20 new seeds, moving gained 1.33x in `one_station`, not 1.57x.
- With the averaging and weight decay that `kfac` had, the federated baselines were 6.4x slower, not 8x.
