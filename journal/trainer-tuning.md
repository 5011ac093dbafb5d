# Tuning the trainer for both sides of the comparison

Measured on FedAvgM with the scripts of commit 4d6373f. The other algorithms are in
[predictor-per-algorithm.md](predictor-per-algorithm.md).

## Problem

A gain over moving nothing is real only if that baseline is tuned as well as the planner's trainer.

## Method

`benchmarks/predictor/tune.py`: link-free, 60 satellites, EuroSAT, target 0.80, with mission time
taken as rounds × (6 s + samples / 50). "Floor 100" has 100 tiles of every class on every satellite
from round 1 at no cost, so it bounds what a small move can gain.

Each side of each skew got the same 86 settings on two seeds: learning rate 0.125 to 1, server
momentum 0.7 to 0.97, logit adjustment on and off, 32 to 2,048 samples, and two settings with the
uniform sampler. The best six were then run on six new seeds. The table has the best of those by
geometric mean, which is slightly optimistic for both sides.

| Skew | Data | Learning rate | Momentum | Logit adjustment | Samples | Rounds | Time (s) | Ratio |
|---|---|---|---|---|---|---|---|---|
| ocean | unmoved | 0.5 | 0.9 | off | 256 | 72 | 797 | |
| | floor 100 | 0.25 | 0.9 | off | 512 | 47 | 757 | 1.05 |
| dirichlet | unmoved | 0.5 | 0.9 | off | 256 | 74 | 821 | |
| | floor 100 | 0.5 | 0.8 | on | 512 | 47 | 771 | 1.06 |
| shards | unmoved | 0.25 | 0.95 | off | 128 | 157 | 1,342 | |
| | floor 100 | 0.25 | 0.9 | off | 256 | 72 | 798 | 1.68 |
| hot_spot | unmoved | 0.5 | 0.9 | off | 64 | 755 | 5,499 | |
| | floor 100 | 0.25 | 0.9 | on | 512 | 48 | 774 | 7.1 |

With 150 s of overhead a round, as in a mesh that is rarely connected (shards, two seeds, 12 more
settings at 4,096 samples, not confirmed on new seeds): unmoved takes 45 rounds of 4,096 samples at
(0.25, 0.85, off), and floor 100 takes 23 rounds of 2,048 at the same settings, a ratio of 2.4.

With 2.5 s of overhead, the same finalists give ratios of 1.00, 1.01, 1.45 and 5.0.

## Findings

- One setting is within 1% of the best for unmoved data on all four skews: learning rate 0.5,
  momentum 0.9, no logit adjustment. For floor 100, learning rate 0.25 and momentum 0.9 are within
  about 3%, with or without logit adjustment.
- **Logit adjustment hurts unmoved data**, against expectation. On shards the best setting with it
  took 2,461 s on the tuning seeds, and the best without it 1,168 s. A node with adjusted logits
  learns nothing about the classes that it lacks. Without them, many short rounds with high momentum
  approach large-batch SGD, which skew does not affect.
- The default momentum of 0.7 is too low for short rounds. With floor 100 on ocean, learning rate 0.25 and 512 samples,
  0.8 to 0.9 gives 51 to 44 rounds on the tuning seeds (no logit adjustment).
- The uniform sampler needs 83 to 170 rounds where the quota sampler needs 44 to 46 (floor 100,
  0.25, 0.9, 512 samples): it rarely draws the moved tiles.
- The first grid had its best unmoved setting on its edge (0.5, 0.95), so it was extended for both
  sides. No setting with learning rate 1 or momentum 0.97 became a finalist.
- Against this baseline, moving tiles gains almost nothing on ocean and dirichlet, even for free.
  The geometric mean of the ratios on ocean, dirichlet, shards and the long rounds is 1.45.
