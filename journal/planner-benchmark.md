# A benchmark of generated fleets

## Problem

The planner chose well on the scenarios that it was tuned on, and badly on a fleet like Planet's. Nothing measured it in between.

## The design

- **Ranges.** They surround that fleet, and favor slow crosslinks and uplinks, because the choice matters there. The model and the skew follow the fleet's
  index, so that 30 fleets have every skew and exactly three pretrained models.
- **Targets** lie 0.04 to 0.11 below what link-free training reaches on the same images, and 0.05 lower on ground tracks. A fleet may still be unable to reach its target.
- **More classes** come from dividing EuroSAT's classes by color and texture, and adding UC Merced's 21. No real data set of 45 classes was at hand.
- **The pretrained model** is the first two stages of ResNet-18. The whole one takes about ten seconds a round, which exceeds the CPU time of a run.
- **Selection** runs the six alternatives in the order of their forecasts, and stops each once its mission time exceeds the best. That cannot change the winner.

## Measurements

The planner before the roll-outs and the growing kernels (commit c576b908) ran on 15 development fleets, all but one on EuroSAT. To save time, the alternative was
selected by its forecast, which favors `planned`.

| Fleet | `planned` (s) | Forecast (s) | Alternative (s) | Cause |
|---|---|---|---|---|
| 25 | 10,014 | 6,920 | 6,947 | The same rounds, but 20 of them lay just below the target. |
| 16 | 484 | 456 | 460 | It moved 329 tiles for no gain, at 1.42 times the energy. |
| 8 | 1,942 | 1,082 | 3,755 | Rare classes were predicted to cost too little. |
| 20 | 21,361 | 40,558 | 97,433 | The stock won, but its early rounds were predicted to add nothing. |
| 17 | 2,973 | 3,621 | 5,513 | |
| 1 | Missed | Missed | | One station, and no alternative was predicted to finish. |

Eight further fleets tied with their alternative, and one had none measured. Over the 13 pairs, the geometric mean was 0.83 and the worst ratio 1.44.
The median error of the forecasts was 17%, and 13 of 14 runs were within their interval.

After the [refit](predictor-refit.md), `planned` ran on nine development fleets with `patch_cnn` on EuroSAT. The median error of the forecasts was 13%, and eight runs were within their
interval. The ninth was fleet 25 again, at 1.67 times its forecast. One refit earlier, three fleets with 20 or 30 classes and a pilot were off by 0%, 3% and 32%.

## The measurement suite

These runs are from commit d332f8a, on training seed 201. All passed `check`. Nothing was tuned on them, and I read no more of them than this table. To save time, the alternative is the one with
the earliest forecast. That of fleet 29 did not finish in the time available. Two runs of `planned` took about 400 s of CPU time, and the others under 300 s.

| Fleet | Description | `planned` (s) | Forecast (s) | Moved tiles | Best alternative | Its time (s) | Time ratio | Energy ratio |
|---|---|---|---|---|---|---|---|---|
| 0 | 294 satellites, 1 x 52 Mbit/s, 4 stations, ground_track, eurosat, patch_cnn | 16,489 | 16,407 | 0 | none-ground | 14,814 | 1.11 | 1.10 |
| 1 | 165 satellites, 2 x 130 Mbit/s, 6 stations, plane_shards, eurosat, conv_net | 47 | 59 | 0 | floor100-orbit | 129 | 0.37 | 0.05 |
| 2 | 144 satellites, 1 x 410 Mbit/s, 8 stations, ocean, mixed45, patch_cnn | 5,643 | 2,497 | 0 | none-ground | 3,430 | 1.65 | 1.77 |
| 3 | 270 satellites, 2 x 62 Mbit/s, 6 stations, hot_spot, eurosat, patch_cnn | 177 | 192 | 0 | none-orbit | 176 | 1.00 | 1.00 |
| 4 | 154 satellites, 1 x 51 Mbit/s, 3 stations, iid, mixed45, conv_net | 3,649 | 2,471 | 0 | none-ground | 6,167 | 0.59 | 0.25 |
| 5 | 240 satellites, 3 x 2800 Mbit/s, 3 stations, dirichlet, eurosat, patch_cnn | 23 | 26 | 0 | none-orbit | 23 | 1.00 | 1.00 |
| 6 | 165 satellites, 1 x 50 Mbit/s, 12 stations, shards, eurosat, patch_cnn | 3,461 | 1,722 | 0 | none-ground | 3,359 | 1.03 | 1.03 |
| 7 | 215 satellites, 2 x 210 Mbit/s, 3 stations, ground_track, eurosat, conv_net | 81 | 119 | 85 | none-orbit | 96 | 0.84 | 1.05 |
| 8 | 270 satellites, 1 x 3900 Mbit/s, 8 stations, plane_shards, eurosat30, patch_cnn | 16,728 | 8,626 | 0 | none-ground | 7,893 | 2.12 | 2.22 |
| 9 | 300 satellites, 4 x 60 Mbit/s, 4 stations, ocean, eurosat, truncated_resnet18 | 965 | 887 | 0 | none-orbit | 965 | 1.00 | 1.00 |
| 10 | 256 satellites, 1 x 300 Mbit/s, 8 stations, hot_spot, eurosat30, patch_cnn | 37,486 | 34,051 | 0 | none-ground | 29,074 | 1.29 | 1.35 |
| 11 | 110 satellites, 1 x 3400 Mbit/s, 8 stations, iid, eurosat, conv_net | 735 | 800 | 0 | none-ground | 735 | 1.00 | 1.00 |
| 12 | 264 satellites, 4 x 2100 Mbit/s, 8 stations, dirichlet, eurosat20, patch_cnn | 79 | 98 | 0 | none-orbit | 95 | 0.83 | 0.83 |
| 13 | 300 satellites, 1 x 440 Mbit/s, 1 stations, shards, eurosat, patch_cnn | 5,759 | 5,738 | 9,704 | floor100-orbit | 15,333 | 0.38 | 0.66 |
| 14 | 121 satellites, 2 x 3000 Mbit/s, 4 stations, ground_track, eurosat, conv_net | 204 | 219 | 6,249 | none-orbit | 255 | 0.80 | 2.03 |
| 15 | 150 satellites, 1 x 1700 Mbit/s, 8 stations, plane_shards, eurosat, patch_cnn | 328 | 370 | 0 | none-ground | 328 | 1.00 | 1.00 |
| 16 | 200 satellites, 3 x 170 Mbit/s, 1 stations, ocean, eurosat, patch_cnn | 92 | 106 | 0 | none-orbit | 92 | 1.00 | 1.00 |
| 17 | 294 satellites, 2 x 50 Mbit/s, 3 stations, hot_spot, eurosat, conv_net | 52 | 57 | 0 | floor100-orbit | 52 | 1.00 | 1.00 |
| 18 | 150 satellites, 4 x 410 Mbit/s, 3 stations, iid, mixed45, patch_cnn | 79 | 107 | 0 | floor100-orbit | 106 | 0.74 | 0.74 |
| 19 | 169 satellites, 1 x 3100 Mbit/s, 1 stations, dirichlet, eurosat, truncated_resnet18 | 18,999 | 5,082 | 6,318 | none-orbit | 28,892 | 0.66 | 0.68 |
| 20 | 286 satellites, 1 x 170 Mbit/s, 2 stations, shards, eurosat, patch_cnn | 11,592 | 11,592 | 3,586 | full-ground | 28,055 | 0.41 | 0.16 |
| 21 | 168 satellites, 2 x 58 Mbit/s, 8 stations, ground_track, eurosat, conv_net | 5,119 | 693 | 1,117 | none-orbit | 4,412 | 1.16 | 2.47 |
| 22 | 285 satellites, 2 x 220 Mbit/s, 6 stations, plane_shards, eurosat, patch_cnn | 170 | 207 | 0 | none-orbit | 198 | 0.86 | 0.80 |
| 23 | 234 satellites, 3 x 83 Mbit/s, 2 stations, ocean, mixed45, patch_cnn | 338 | 420 | 0 | none-orbit | 338 | 1.00 | 1.00 |
| 24 | 110 satellites, 1 x 9700 Mbit/s, 4 stations, hot_spot, eurosat, conv_net | 5,309 | 4,260 | 12,136 | none-orbit | 11,500 | 0.46 | 0.71 |
| 25 | 210 satellites, 2 x 2300 Mbit/s, 4 stations, iid, eurosat, patch_cnn | 102 | 100 | 0 | floor100-orbit | 92 | 1.11 | 1.16 |
| 26 | 165 satellites, 1 x 54 Mbit/s, 10 stations, dirichlet, eurosat, patch_cnn | 14,289 | 5,102 | 0 | none-ground | 12,785 | 1.12 | 1.11 |
| 27 | 296 satellites, 3 x 140 Mbit/s, 12 stations, shards, eurosat, conv_net | 41 | 37 | 0 | none-orbit | 41 | 1.00 | 1.00 |
| 28 | 280 satellites, 2 x 4200 Mbit/s, 4 stations, ground_track, eurosat, patch_cnn | 102 | 96 | 1,445 | none-orbit | 123 | 0.83 | 1.84 |
| 29 | 132 satellites, 4 x 810 Mbit/s, 8 stations, plane_shards, eurosat, truncated_resnet18 | 656 | 228 | 0 | none-orbit |  |  |  |

Ten fleets also got the selection by real runs on seed 200. **Selecting by forecast favors `planned`:**

| Fleet | 0 | 1 | 2 | 3 | 5 | 6 | 7 | 8 | 11 | 28 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Time ratio, selected by forecast | 1.11 | 0.37 | 1.65 | 1.00 | 1.00 | 1.03 | 0.84 | 2.12 | 1.00 | 0.83 | 1.00 |
| Selected by runs | 1.12 | 1.00 | 1.68 | 1.00 | 1.00 | 1.50 | 0.84 | 2.15 | 1.00 | 0.83 | 1.16 |

## The first diagnosis

The losses are fleets with one terminal a satellite, in which `planned` moved nothing and the alternative is led from the ground. I ran three such development fleets, with indices above 29.
`planned` took 0.93, 0.85 and 1.69 times as long as `none` from the ground in fleets 43, 52 and 36. That shows no bias by itself, but their logs show two defects.

- **The turnover depends on the timeline.** It counts the members within a quarter of the search's timeline. With `training.aggregator = "auto"`, the path of the leader in orbit sets that
  span for the ground too. Fleet 36 had a turnover of 7.7 under `planned`, and 11.1 with the ground as the only leader, so the same job had two forecasts. A late review has a short timeline: the
  turnover fell to 2.2, and the next 12 rounds took 4,100 s where the first 42 had taken 7,400 s. The window should be a share of the whole job, whatever remains of it.
  In five measurement fleets, an alternative with a fixed leader had an earlier forecast than `planned`, by 1% to 12%.
- **A job that keeps its pace keeps its first round size,** although its stage changes. A job with one candidate has no roll-out, and so searches again in each fifth. A new stage should prompt a search.

The first is [fixed](predictor-refit.md#turnover-by-class). The second stays: the scheduler's own search adapts the round size, and I found no run that it slowed.
The larger causes were [needless releases of a stage](growing-kernels.md#releases-that-the-forecast-does-not-expect), and a turnover that overrated the visitors of a leader in orbit.

## The second measurement

The changes were developed on about 30 fleets of the development suite, on seed 101. Two thirds have one terminal or a split mesh. The measurement suite is the earlier one, and I had read its table above.

`planned` and the alternatives ran on seed 201 at commit 65738887. In fleets 0, 1, 2, 3 and 6, runs on seed 200 at commit f9360e7f selected the alternative. Elsewhere it is that of the table above, which a forecast selected.
For lack of CPU time, I stopped the pretrained fleets 9, 19 and 29, and the alternatives of fleets 4, 13, 14, 21, 24.

| Fleet | Description | `planned` (s) | Forecast (s) | Moved tiles | Best alternative | Its time (s) | Time ratio | Energy ratio |
|---|---|---|---|---|---|---|---|---|
| 0 | 294 satellites, 1 x 52 Mbit/s, 4 stations, ground_track, eurosat, patch_cnn | 16,120 | 16,770 | 0 | none-ground | 12,100 | 1.33 | 1.33 |
| 1 | 165 satellites, 2 x 130 Mbit/s, 6 stations, plane_shards, eurosat, conv_net | 50 | 61 | 0 | none-orbit | 50 | 1.00 | 1.00 |
| 2 | 144 satellites, 1 x 410 Mbit/s, 8 stations, ocean, mixed45, patch_cnn | 3,128 | 3,305 | 0 | none-ground | 3,330 | 0.94 | 0.94 |
| 3 | 270 satellites, 2 x 62 Mbit/s, 6 stations, hot_spot, eurosat, patch_cnn | 177 | 187 | 0 | none-orbit | 176 | 1.00 | 1.00 |
| 4 | 154 satellites, 1 x 51 Mbit/s, 3 stations, iid, mixed45, conv_net | 3,965 | 2,471 | 0 |  |  |  |  |
| 5 | 240 satellites, 3 x 2800 Mbit/s, 3 stations, dirichlet, eurosat, patch_cnn | 23 | 26 | 0 | none-orbit | 23 | 1.00 | 1.00 |
| 6 | 165 satellites, 1 x 50 Mbit/s, 12 stations, shards, eurosat, patch_cnn | 4,023 | 1,745 | 0 | full-ground | 2,968 | 1.36 | 0.58 |
| 7 | 215 satellites, 2 x 210 Mbit/s, 3 stations, ground_track, eurosat, conv_net | 99 | 124 | 81 | none-orbit | 96 | 1.04 | 1.22 |
| 8 | 270 satellites, 1 x 3900 Mbit/s, 8 stations, plane_shards, eurosat30, patch_cnn | 6,722 | 7,427 | 0 | none-ground | 6,722 | 1.00 | 1.00 |
| 10 | 256 satellites, 1 x 300 Mbit/s, 8 stations, hot_spot, eurosat30, patch_cnn | 33,797 | 31,436 | 0 | none-ground | 40,377 | 0.84 | 0.81 |
| 11 | 110 satellites, 1 x 3400 Mbit/s, 8 stations, iid, eurosat, conv_net | 722 | 820 | 0 | none-ground | 722 | 1.00 | 1.00 |
| 12 | 264 satellites, 4 x 2100 Mbit/s, 8 stations, dirichlet, eurosat20, patch_cnn | 79 | 92 | 0 | none-orbit | 95 | 0.83 | 0.83 |
| 13 | 300 satellites, 1 x 440 Mbit/s, 1 stations, shards, eurosat, patch_cnn | 8,925 | 8,918 | 13,033 |  |  |  |  |
| 14 | 121 satellites, 2 x 3000 Mbit/s, 4 stations, ground_track, eurosat, conv_net | 227 | 247 | 6,226 |  |  |  |  |
| 15 | 150 satellites, 1 x 1700 Mbit/s, 8 stations, plane_shards, eurosat, patch_cnn | 328 | 360 | 0 | none-ground | 328 | 1.00 | 1.00 |
| 16 | 200 satellites, 3 x 170 Mbit/s, 1 stations, ocean, eurosat, patch_cnn | 92 | 105 | 0 | none-orbit | 92 | 1.00 | 1.00 |
| 17 | 294 satellites, 2 x 50 Mbit/s, 3 stations, hot_spot, eurosat, conv_net | 72 | 65 | 0 | floor100-orbit | 72 | 1.00 | 1.00 |
| 18 | 150 satellites, 4 x 410 Mbit/s, 3 stations, iid, mixed45, patch_cnn | 99 | 105 | 0 | floor100-orbit | 106 | 0.93 | 0.93 |
| 20 | 286 satellites, 1 x 170 Mbit/s, 2 stations, shards, eurosat, patch_cnn | 11,592 | 11,592 | 3,506 | full-ground | 30,084 | 0.39 | 0.14 |
| 21 | 168 satellites, 2 x 58 Mbit/s, 8 stations, ground_track, eurosat, conv_net | 3,813 | 711 | 0 |  |  |  |  |
| 22 | 285 satellites, 2 x 220 Mbit/s, 6 stations, plane_shards, eurosat, patch_cnn | 188 | 211 | 0 | none-orbit | 160 | 1.17 | 1.27 |
| 23 | 234 satellites, 3 x 83 Mbit/s, 2 stations, ocean, mixed45, patch_cnn | 338 | 432 | 0 | none-orbit | 338 | 1.00 | 1.00 |
| 24 | 110 satellites, 1 x 9700 Mbit/s, 4 stations, hot_spot, eurosat, conv_net | 6,111 | 4,720 | 14,576 |  |  |  |  |
| 25 | 210 satellites, 2 x 2300 Mbit/s, 4 stations, iid, eurosat, patch_cnn | 102 | 94 | 0 | floor100-orbit | 100 | 1.03 | 1.02 |
| 26 | 165 satellites, 1 x 54 Mbit/s, 10 stations, dirichlet, eurosat, patch_cnn | 15,830 | 5,133 | 0 | none-ground | 15,841 | 1.00 | 1.01 |
| 27 | 296 satellites, 3 x 140 Mbit/s, 12 stations, shards, eurosat, conv_net | 41 | 38 | 0 | none-orbit | 41 | 1.00 | 1.00 |
| 28 | 280 satellites, 2 x 4200 Mbit/s, 4 stations, ground_track, eurosat, patch_cnn | 97 | 91 | 1,354 | none-orbit | 111 | 0.88 | 1.94 |

The time ratio is 0.97 (0.87 to 1.07) over 22 fleets, and the worst is 1.36. The forecast's median error is 10.5%, and 23 of 27 runs lie in their interval.

## What stands in the way

- **Where moving gains nothing, the ratio is noise around 1.** `planned` then runs the same strategy as an alternative, but on other samples, and two such runs differ by up to a third. In development fleet 68, one of them
  lost ten rounds on a plateau at an accuracy of 0.13, and took 1.7 times as long. A limit of 1.5 on the worst of 30 single runs can fail by chance.
- **Fleets 4, 6, 21 and 26 take 1.6 to 5.4 times their forecasts.** All have crosslinks under 60 Mbit/s. I did not trace them, to keep the suite unseen. Development fleet 20 takes 1.9 times its forecast because it needs that many more rounds.
- **Fleet 13 went from 5,759 s to 8,925 s,** and its forecast likewise. It has one station. I did not trace that either.
- **Clustered `sparse`** was not attempted again. It needs [transfers outside a plan](coverage.md#what-falls-short).
