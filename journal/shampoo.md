# A trainer for processors that really fly

At 0.1 tiles a second, a sample takes 10 s and a round's traffic about 1.5 s. The recipes of 0.2.0 bought few rounds
with many samples: at least four a satellite, and 164,000 to take `patch_cnn` to 0.88. A link-free prototype, which is not in this
repository, needed
a third of that with Shampoo on the server, a whitened first layer and [replay](replay.md), but it had separate
settings for each model and knew one round size.

## Result

These are real runs with the defaults, on seeds from 200, and all pass `check`. Times are geometric means in
seconds. Unless stated, the scenario is `lab.toml` with 600 satellites at 0.1 tiles a second.

| Job | Seeds | 0.2.0 | Now (range) | Ratio |
|---|---|---|---|---|
| `patch_cnn` to 0.88 | 10 | 3,865 | 1,002 (770 to 1,166) | 0.26 |
| `conv_net` to 0.90 | 5 | 7,222 | 1,648 (1,416 to 1,932) | 0.23 |
| Attention to 0.87 | 3 | 2,464 | 740 (709 to 767) | 0.30 |
| Separable convolutions with BatchNorm to 0.87 | 3 | 7,275 | 1,677 (1,611 to 1,755) | 0.23 |
| A dense head with dropout to 0.85 | 3 | 3,213 | 1,492 (1,336 to 1,678) | 0.46 |
| `conv_net` on 30,000 Fashion-MNIST images to 0.72 | 3 | 1,558 | 499 (450 to 526) | 0.32 |
| `patch_cnn` on synthetic images to 0.93 | 2 | 2,924 | 848 (815 to 883) | 0.29 |
| Pretrained ResNet-18 to 0.75: `resnet18.toml` on EuroSAT | 3 | 1,715 | 1,409 (1,212 to 1,813) | 0.82 |
| `orbit.toml` | 5 | 19,000 | 1,198 (1,054 to 1,320) | |
| `orbit.toml`, `low_energy` | 5 | 21,400 | 1,244 (1,062 to 1,403) | |

The old times of the first two and last two rows are earlier measurements, and the last two also gain from
leading in orbit. Rows three to seven have 2,000 tiles a satellite. No setting was tuned on the three modules, which are in
`benchmarks/held_out_models.py`, or on the two image sets. Fashion-MNIST was flipped and
rotated in both versions, since the old one cannot turn that off. ResNet-18 is not held out: two settings were
chosen on it, and its worst seed is 1.08 times slower than before. Mean test accuracy is 0.876 and 0.899 in the first two rows.

The goals were 800 s and 1,500 s, and both are missed. A round of `patch_cnn` takes 13.8 s, of which only 10 s are
the sample. The prototype's crops and frozen first layer gained 1.4x and 1.15x. They were not built or measured
here: crops need global pooling, which a dense head or a position embedding rules out, and freezing gained nothing
on the prototype's second model.

## What each part gains

Link-free rounds of 600 × 1 samples, on ten and four seeds from 200. 70% of the satellites hold 90% water. For speed,
these trials compute the round's gradient in one batch, with a replay table per satellite and an 8-bit broadcast.
Ratios under 1.1 are noise.

| Trainer | `patch_cnn` to 0.88 | `conv_net` to 0.90 |
|---|---|---|
| `soap` with its old settings, at one tile | 140 | 282 |
| Shampoo alone | 141 | 256 |
| with only whitening and smaller initial weights | 82 | 160 |
| with only replay | 118 | 191 |
| with only pooled quotas | 130 | 219 |
| **with all three** | **74** | **139** |
| without whitening | 119 | 195 |
| without replay | 86 | 163 |
| without pooled quotas | 71 | 128 |
| without flips and rotations | 91 | 299 |
| without the published average | 109 | 201 |
| without the bound by the loss | 77 | 162 |

We expected the optimizer to be the largest part. It is not: allowing one tile a satellite and whitening are.
Shampoo alone is understated, because its settings were tuned with whitening. Pooled quotas add nothing where every
satellite holds every class.

**Against one machine.** The best single-machine training that we found is this trainer with one replay table, no
rounding and small batches. It takes 27,700 samples for `patch_cnn` and 56,800 for `conv_net` at a batch of 128, and
28,200 and 59,200 at 32. The real runs use 43,900 and 78,300, which is 1.6 and 1.4 times as many. That is mostly the
price of a batch of 600. No other single-machine optimizer was tuned.

## One recipe for every round size

The server reads the samples per class from the sum. A round of n samples has the weight n / (n + 670), times its
class coverage to the power 0.7. The step size and the decays of all moving averages follow that weight, and the step
size decays with the summed weights. So small rounds, rounds that lost updates and cohorts that lack classes do not
use up the schedule. Accuracy of `patch_cnn` in the last tuning batch:

| Samples a round | 20 | 100 | 600 | 4,800 | 19,200 | 256, from four satellites of two classes |
|---|---|---|---|---|---|---|
| Rounds | 1,200 | 300 | 75 | 28 | 16 | 120 |
| Accuracy | 0.875 | 0.882 | 0.884 | 0.867 | 0.814 | 0.850 |

## Tuning, and what failed

About 8,000 trials on seeds below 200 covered those round sizes, `conv_net`, `mlp`, a small residual network and a
small vision transformer. Each generation estimated a gradient in the settings from mirrored random perturbations.

- **The search oscillated.** Eight settings all lengthen the step, and they moved together. The cause was a real
  conflict: `patch_cnn` gained from longer steps, while the transformer and large batches lost up to 7 points.
- **A bound by the loss resolved it.** A step may remove at most about 0.28 of the loss, to first order. Bounds of 0.12
  and 0.06 cost `patch_cnn` 0.7 and 3.4 points. With the bound, a warm-up, Nesterov momentum, a factor for depth and a
  tuned power of the fan-in gained nothing clear, and were removed. Models of ten or more matrices later got a factor for depth again.
- **Mirrored filters and partly identity layers** came from the prototype. Without either, accuracy at 600 samples a
  round changed by -0.7 to +0.8 points with no pattern. Both were removed.
- **Rounding the whitened layer to 8 bits** cost 0.4 to 1.1 points on the convolutional models, since its filters nearly
  cancel on the inputs' largest directions. With a more precise first layer, 8 bits elsewhere cost nothing.
- **Update bits.** At 300 × 1 samples, 8, 10, 12, 14 and 64 bits give 0.837, 0.862, 0.871, 0.874 and 0.874. The default is 13.

## The server's cost

A leading satellite computes the step and ships its state in a handover. Factors are therefore kept in their own
eigenbases, as float16. Accuracy with blocks of at most 65, 160 and 320 is 0.885, 0.894 and 0.899 on `conv_net`, and
does not differ on `patch_cnn`. We took 160, whose decompositions cost a quarter of those of 320. Decomposing every block in every
fourth round instead of every round cost the transformer 3 points. Now blocks up to 80 are decomposed in every round and larger ones in
every third, which costs at most 0.5 points at 600 samples a round. The charge is the mean over those three rounds.

The input moments for whitening travel as exact integers in ordinary updates, so the protocol has no new message.
Their space is charged in every round, although only the first rounds fill it: about 3% of an update.

## The candidates of `auto`

Link-free rounds to the target, on two to eight tuning seeds. Every satellite holds every class.

| `patch_cnn`: samples a round, target | 600, 0.85 | 4,800, 0.85 | 19,200, 0.80 | 19,200, 0.88 |
|---|---|---|---|---|
| `shampoo` | 42 | 25 | 17 | 32 |
| `kfac` as before | 57 | 24 | 12 | 42 |
| `kfac` with only whitening | 47 | 21 | 12 | 31 |
| `kfac` with only replay | 51 | 21 | 11 | 36 |
| `kfac` with both | 41 | 20 | 11 | 27 |
| `soap` | 73 | 43 | 25 | 56 |
| `soap` with both | 52 | 34 | 23 | 45 |
| `local_soap` | | | 15 | 27 |
| `local_kfac` | | | 11 | 41 |

`soap` wins nowhere, so it left `auto`. It also loses on `conv_net` (over 70 rounds against 47) and with batch
statistics (47 against 28). `kfac` gets whitening and replay. It matches Shampoo's rounds at 600 samples, but
satellites pay for its factors, and at 64 samples it takes 309 rounds against 195. `local_kfac` takes 7 rounds
at 120,000 samples, and `local_muon` 14 against Shampoo's 35 or more on `conv_net`.

Whitening spends the first round without a step. On synthetic jobs of seven rounds, that costs `kfac` about two rounds.
