# The predictor's form

[The present formula](#the-present-formula) is at the end, and [predictor-refit.md](predictor-refit.md) has its latest terms and errors. The rest was measured on FedAvgM with the scripts of commit 4d6373f. The other algorithms are in
[predictor-per-algorithm.md](predictor-per-algorithm.md).

## Problem

The starting formula (mean KL divergence plus an absence term) was fitted to 131 runs of one
trainer setting, and left out the runs that missed the target. It knew nothing of the model, the
data, the momentum or the target. The planner needs the right marginal gains and the right samples
a round for any setting, with no calibration.

## Reading

Only abstracts and summaries were available.

- Zhao et al., "Federated Learning with Non-IID Data" (arXiv 1806.00582): weight divergence follows
  the earth mover's distance between a node's labels and the population's. Hence the L1 form.
- Wang et al., "On the Unreasonable Effectiveness of Federated Averaging with Heterogeneous Data"
  (arXiv 2206.04723): bounded gradient dissimilarity is too pessimistic as a measure of skew.
- Zhang et al., "Federated Learning with Label Distribution Skew via Logits Calibration" (arXiv
  2209.00189): local models overfit minority and missing classes; it adds pairwise label margins.
- Guo et al., "Exploring Vacant Classes in Label-Skewed Federated Learning" (arXiv 2401.02329):
  classes that a node lacks stay poorly recognized even with class-balanced local training.

With logit adjustment, an absent class gets almost no gradient, so a node only separates the
classes that it holds. That suggested measuring skew per pair of classes.

## Data

`benchmarks/predictor/collect.py` runs the real tiles, sampler, trainer and optimizer without
links: 5,022 trials in about 125 core-hours. 3,310 are random draws over ten families (`designs.py`),
with 6 to 600 satellites, 32 to 8,192 samples, both samplers and models, EuroSAT and synthetic data.
The rest are the trainer tuning (`trainer-tuning.md`). Collection stopped at a fixed time, so the
trials then running, about a tenth and mostly long ones, are missing.

The fit uses 4,827 trials within the supported ranges, at up to five targets each: 21,805
observations, 3,589 of them censored. The residual is the log of the summed `1 / rounds` at the
round that reached the target, so trials whose mix or participants change fit the same way. The
loss is Student t; a censored trial is penalized only if it was predicted to finish.

## Forms, leaving one family out

`compare_forms.py`; `patch_cnn` on EuroSAT, targets 0.75 to 0.83, 6,285 reached and 1,959 censored
observations. Every form has the same terms for steps, settings, pooled mix and participants, and
is refitted ten times. Loss is the mean squared deviance. A censored miss ran 1.35 times the
predicted rounds without finishing.

| Skew measure | Loss | Median error | p90 | Censored misses |
|---|---|---|---|---|
| None | 2.07 | 15.2% | 60.5% | 729 |
| Gradient dissimilarity | 1.16 | 10.0% | 44.6% | 346 |
| L1 distance | 1.00 | 11.1% | 40.0% | 295 |
| KL divergence | 0.93 | 9.7% | 39.8% | 251 |
| KL + absence (the starting form) | 0.90 | 9.9% | 38.8% | 230 |
| Coverage by class | 0.73 | 8.9% | 33.2% | 151 |
| **Coverage by pair** | **0.68** | **8.6%** | **30.1%** | **140** |
| ... without the drift term | 0.67 | 8.6% | 29.7% | 143 |
| ... without the pooled imbalance | 0.71 | 8.8% | 30.5% | 144 |
| ... without the participant count | 0.88 | 9.6% | 34.0% | 190 |

Median error on the family that was left out:

| Form | ocean | dirichlet | shards | hot_spot | iid | imbalanced | rare class | unequal | partial | changing |
|---|---|---|---|---|---|---|---|---|---|---|
| None | 11% | 13% | 15% | 15% | 14% | 22% | 16% | 15% | 25% | 14% |
| Gradient | 7% | 9% | 10% | 11% | 6% | 14% | 12% | 12% | 18% | 10% |
| KL + absence | 8% | 8% | 9% | 11% | 7% | 11% | 11% | 10% | 18% | 11% |
| By pair | 7% | 7% | 8% | 10% | 7% | 9% | 9% | 9% | 16% | 10% |

- The medians differ little, because even `iid` has 7% of noise. The forms differ in the tail and
  on the censored trials; dropping those would have hidden most of the difference.
- The gradient form mixes the classes' mean gradients, measured at a pilot model, by each node's
  sampled mix. It is the worst measure and the only one that needs training. It is quadratic in the
  mix, so it cannot express that the first tiles of a class are worth most. Per-node gradients under
  logit adjustment were not tried.
- The drift term gains nothing on EuroSAT. It stays for the synthetic data, where it lowers the
  held-out loss from 0.82 to 0.80 (`patch_cnn`) and from 1.82 to 1.77 (`mlp`).
- Summing `1 / rounds` works when the mix changes mid-run: 10% without having seen such a trial.

Variants of the by-class form, in three-fold cross-validation on the first 2,000 trials (summed
loss, 2,525 for the base): a harmonic mean of the two shares instead of a product of powers, 2,731;
a penalty that multiplies by `1 + x` instead of `exp(x)` (with a free exponent), 2,656; a free
exponent on the deficit, 2,446, and in the pair form it came out near 2; a separate, weaker penalty
on the rounds that do not depend on the steps, 2,441 (kept).

## Checks after the form was chosen

Trials with seeds from 2,000 finished after the choice. The manual of 0.1.0 has their errors. At 600
satellites, the 12 trials that reached 0.80 were 4% from the final fit at the median and 19% at
worst (in sample).

The decisions, on the tuning trials with those left out of the fit:

| Decision | Settings | Median | p90 | Worst |
|---|---|---|---|---|
| Time lost by taking the predicted best samples a round | 64 | 0.0% | 2.5% | 30% |
| Error of the predicted speedup of floor 100 over no move | 196 | 7.8% | 27% | 130% |

Full runs with 60 satellites on EuroSAT, one new seed each. "Tuned" is momentum 0.9 without logit
adjustment, and for `none` a learning rate of 0.5.

| Scenario | Policy | Predicted (s) | Actual (s) | Error |
|---|---|---|---|---|
| ocean | planned | 886 | 834 | +6% |
| ocean | none | 1,083 | 1,059 | +2% |
| dirichlet | planned | 892 | 985 | −9% |
| shards | planned | 914 | 951 | −4% |
| shards, tuned | planned | 596 | 464 | +28% |
| shards, tuned | none | 1,036 | 791 | +31% |
| hot_spot | planned | 916 | 748 | +22% |
| ground_track | planned | 1,019 | 1,100 | −7% |
| sparse | planned | 1,070 | 1,055 | +1% |
| low_energy | planned | 3,538 | 3,468 | +2% |

## What falls short

- The worst case is not within 35% over all trials. Most of the largest underestimates have a floor
  of 5 to 50 tiles on few participants, which repeat the same tiles every round and plateau. The
  interface passes sample counts, not holdings, so no form can see that.
- It cannot tell rotating participants from a fixed subset. `partial` is the worst family.
- `mlp` is twice as uncertain as `patch_cnn`.

## Marginal gains

Exact gains need a logarithm per pair for every hypothetical count. Linearizing the mean log
coverage overstated the gain of 25 tiles by 3.4 times at 4 satellites, by 7% at 60 and by 1% at 600,
because one satellite can be the only one to cover a pair. Exact evaluation took 62 ms at 60
satellites against 9 ms (both on a loaded machine). So it is exact up to 100 satellites of 10
classes, and linearized above.

## The first formula

    rounds = 3 + (A · work^-γ · exp(penalty) + B · exp(κ · penalty)) · (1 + r / distinct)^ρ

`penalty` is a weighted sum of the last five terms below. Means are over satellites, weighted by
their samples.

| Term | Meaning | Matters for |
|---|---|---|
| `work` | Mean of a concave power of the local steps a round | Local steps |
| `distinct` | Effective number of held tiles of a class that the samples come from | All |
| `deficit` | Mean over class pairs of −log(coverage). A satellite covers a pair only if it samples both classes. | Local steps, BatchNorm |
| `drift` | Mean squared Hellinger distance of a satellite's mix from uniform | Local steps |
| `imbalance` | Divergence of the pooled class mix from uniform | All |
| `satellites` | Reciprocal of the effective number of participants | Local steps |
| `noise` | log(1 + critical batch / samples of the round). Imbalance raises the critical batch. | All |

Each algorithm has its own constants. They follow the model, the target, the broadcast width and
whether the data is synthetic; those of `fedavgm` also follow its trainer keys, and serve every
algorithm without its own. Each round adds `1 / rounds` of progress, and the run is predicted to end
at progress 1.

A round that lacks classes is predicted to add little; in fact it can undo progress.

## The present formula

The first formula had 540 coefficients, was fitted to the biased codecs, and ignored `target_class_recall`. The present one
has 113 for eight algorithms:

    rounds = 3 + A · d^p · (s + (1 - s) · steps^-γ + B · d^q · e^(k · imbalance) / samples) · e^drift / (1 - absent)²
    d = 0.08 / gap · (1 + min((lost / gap)², 0.12) + (lost / gap)⁵)

`gap` is the model's ceiling minus the target. `lost` is the accuracy that absent classes and few distinct tiles cost. `B · d^q`
is the critical batch. `drift` is zero for one gradient a round. For local steps it grows with the pairs of classes that no
satellite samples together. A recall target r counts as an accuracy of 1 - (1 - r) / 2, because the worst class's error was 1.78 to
2.0 times the mean (quartiles, `shampoo` on EuroSAT).

It was fitted to 1,370 link-free trials, each observed at eight targets. These errors are from four folds. "Missed" counts
targets that were predicted well before a lower bound on their rounds.

| Algorithm | Targets reached | Median error | 90th percentile | Missed |
|---|---|---|---|---|
| `fedadam` | 218 | 19% | 69% | 20 |
| `fedavgm` | 342 | 22% | 85% | 16 |
| `kfac` | 1254 | 14% | 51% | 136 |
| `local_kfac` | 287 | 20% | 81% | 59 |
| `local_muon` | 50 | 18% | 48% | 7 |
| `local_soap` | 476 | 14% | 51% | 28 |
| `shampoo` | 4107 | 11% | 41% | 137 |
| `soap` | 492 | 13% | 51% | 32 |

- **Few tiles are a wall, not a slope.** With 150 tiles a class, `shampoo` reaches 0.795 as soon as with all, and did not reach 0.845.
  The first form, 1 + x + x², predicted 56 rounds for that. The cube, a flatter curve of tiles and three more terms lowered
  the 90th percentile of the error from 52% to 41%, on the first 462 trials.
- **The cube was still too soft, and the mean over classes is right.** I suspected that averaging hides one scarce class, and
  ran 288 trials with few or very unequal tiles (5 to 10,000 a class). They replace the earlier ones with few tiles, whose trainer
  replayed. The plateau of `shampoo` is 0.90 - 0.37 x mean((1 + tiles / 10)^-0.75), with a deviation of 0.010. The old exponent of 0.55
  gives 0.013, and a root mean square over the classes 0.0105. The table has the targets of `shampoo` that were predicted and missed.

  | Exponent of the tiles | Power 3 | Power 5 | Power 8 |
  |---|---|---|---|
  | 0.55 | 217 | 168 | 151 |
  | 0.75 | 171 | **143** | 133 |
- **The wall alone made moves too small.** Far below the wall, the fifth power is flat, so `water_only` moved two tiles a class to
  each satellite, which then drew each about five times. I first blamed `move_tolerance`, but a third of it gave the same ten runs. The
  capped square restores a mild slope. Its cap is the slowdown that was seen, and was not fitted. Neither were the other constants
  refitted, since it changes the difficulty by at most 12%. These are real runs on seeds 100 to 104:

  | Scenario | Without the square | With it |
  |---|---|---|
  | `water_only` | 1,286 s, 0.07% moved, 58 Wh of transfers | 1,097 s, 0.27%, 250 Wh |
  | `mixed_incomes` | 3,591 s, 0.08%, 55 Wh | 3,533 s, 0.17%, 115 Wh |
- **Classes that are absent in turn cost little:** about 1 / (1 - absent)². Fitted alone, that predicted 120 rounds for a ring that
  only ever has two classes. Lasting absence is therefore a separate rule, `limit_progress`.
- **A trial that was cut off says more than "longer than this".** Every skewed `fedavgm` trial was cut off, so the fit predicted
  630 short rounds for a job that was still at 0.78 after 1,787. Flat curves now count as up to three times their length.
- **Cut-off trials still gave the wrong round size.** For unmoved `shards`, the fit predicted 621 rounds of `fedavgm` at 181 samples and
  327 at 362, and chose 362. Real runs took 818 rounds and 3,819 s at 181 samples, and 502 rounds and 4,123 s at its choice. With 32 more
  trials on `shards`, of 150 s of CPU each, it predicts about 830 and 500, and chooses about 230 samples. That took 4,323 s on the same
  seed and 3,663 s on another, against a predicted 3,950 s. So the prediction improved, but a gain in time is not shown: the round
  of the crossing varies by more. The trainer is as fast as in 0.2.0: with 50 × 190 samples on eight seeds, both average 0.773 in rounds 561 to 640.
- `batch_norm`, `pretrained` and the slopes for local SGD's settings are carried over, not refitted.

Ground training needed 80 tiles a class for 0.85, 160 for 0.88, and 260 for `conv_net` to 0.90. The three constants of
`prediction/ground_training.py` reproduce these three points, and nothing else tests them.
