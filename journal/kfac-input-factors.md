# `kfac` without output factors

## Problem

Unbiased updates are wider, so the short jobs of `lab.toml` took 5 to 24% longer than in 0.2.0. Half of a 1.8 s round
was the update, and half of that was Kronecker factors. The settings had also never been tuned with whitening, replay
and the new codec. [update-quantization.md](update-quantization.md#the-width-follows-the-sampled-round) has the other
cause, which concerned only `hot_spot` and `ground_track`.

Unless stated, figures are link-free rounds of `patch_cnn` on EuroSAT to 0.80 with `shards`, as geometric means over 8 to
16 seeds from 100. Their standard error is 2 to 4%. "Large" rounds have 100 satellites × 90 samples, and "small" ones 65 × 25.

## Result

These are real runs of `planned` on seeds 120 to 129 with varied start times, and all pass `check`. They have 1,000 tiles a satellite, except
for `ground_track`. No tile moves, and `none` gave the same times on three of the seeds. The earlier figures are from seeds from 200.

| Time (s) | `ocean` | `dirichlet` | `shards` | `iid` | `hot_spot` | `ground_track` | `sparse` | `low_energy` |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 22 | 22 | 21 | 21 | 21 | 21 | 25 | 28 |
| Before both changes | 23 | 23 | 23 | 23 | 26 | 24 | 28 | 30 |
| **After** | 18.9 | 18.5 | 19.6 | 19.6 | 19.3 | 19.9 | 24.6 | 23.8 |
| Its slowest seed | 20.9 | 19.8 | 23.9 | 22.4 | 22.6 | 24.1 | 27.4 | 26.4 |

## One change at a time

| Change | Large | Small |
|---|---|---|
| None | 13.5 | 15.9 |
| Output damping 3 instead of 0.2, which nearly removes the output factor | 13.7 | 16.6 |
| Output damping 0.04 | 13.7 | 16.9 |
| 14 bits instead of 10; 8 bits | 12.3; 18.5 | 14.2; 22.6 |
| Blocks of 129 instead of 65; of 33 | 13.6; 15.8 | 17.3; 18.2 |
| A step in the first round, instead of whitening the initial weights | 14.0 | 16.8 |
| No replay | 13.0 | 16.9 |
| A 6-bit broadcast | 16.2 | 20.2 |
| Lookahead 0.4 | 15.3 | 16.8 |
| Orthogonal initial weights | 12.5 | 15.8 |

So the output factors, 18% of an update, gained nothing, while rounding noise cost 10% of the rounds.

## Choice

Satellites send only the input factor A. For the mean gradient g, the server multiplies A⁻¹g by (gᵀA⁻¹g)^-1/2, with a damping
of 0.15 of the mean eigenvalue. That orthogonalizes the whitened gradient, needs no state, and is charged as server
arithmetic. With the loss-share step below and no retuning, small rounds take 18.3 without it and 15.2 with it.

The output factor had also set each layer's step length, so a new rule was needed. Each family below was tuned for 6 to 11
generations of 32 mirrored perturbations, on seeds below 100. Only the last one had `mlp` among its tuning jobs. The four new rows have 11 bits.

| Step | Round (s) | Large | Small | 60 × 80, to 0.885 | 40 × 50, to 0.87 | `mlp` to 0.68 | `mlp` to 0.66 |
|---|---|---|---|---|---|---|---|
| As before | 1.80 | 13.5 | 15.9 | 62 | 62 | 24.8 | 18.4 |
| Output factors in blocks of 11, retuned | 1.73 | 12.8 | 14.7 | 49 | | 31.8 | |
| A fixed length in the metric of A | 1.67 | 13.2 | 15.6 | 40 | | 23.0 | |
| A fixed share of the loss (Polyak) | 1.67 | 12.2 | 14.2 | 50 | | 33.7 | |
| **The geometric mean of those two** | 1.67 | 12.1 | 13.7 | | 39 | | 18.4 |

A soft minimum of the two, as in `shampoo`, scored about the same during tuning and has one more setting.

A bit costs 2.5% of a round on these links. 10 bits instead of 11 took 45 rounds instead of 39 to 0.87. With 16 × 8 samples, 13 bits
took 56 instead of 67. So the default is 12.

Other jobs, before and after:

| Job | Before | After |
|---|---|---|
| 16 × 8 samples (11 bits) | 102 | 67 |
| 6 × 40 samples, so that every round lacks classes (11 bits) | 64 | 45 |
| `rare_classes`, 600 × 12, to 0.85, at 18 bits | 23.7 | 24.6, and 24.3 without quantization |
| A 2.7-bit broadcast: 60 × 160; small; to 0.87; `mlp` | 13.4; 17.4; 58; 19.3 | 13.0; 16.1; 54; 17.9 |

A narrow broadcast still needs output factors for its codec, but the server no longer applies them. Deep models keep the old step
and settings, because the new step was not tried on them.

**It does not gain where classes stay absent for many rounds.** In 47 such designs of the predictor, it took 1.03 times the rounds (2.6 at
worst), and its accuracy in the second half was 1.1 points lower. Scaling the step by class coverage, as `shampoo` does, gave 1.01 and was left off.

`shampoo` remains the choice on slow processors. On `orbit.toml`, with four seeds, `fast` takes 133 s with it and 186 s with `kfac`; `sparse` 1,584 s and 1,974 s.

## What was not kept

- **Orthogonal or mirrored initial weights.** They gained up to 7% with the old step, and nothing with the new one (11.7 against
  11.9) or with `shampoo` (75 to 80 rounds to 0.88, against 77).
- **A moving average of gᵀA⁻¹g** gained nothing. Powers of 0.9 and 1.1 on A, and a range headroom of 1.5, lost up to 6%.
- **Transforming updates before rounding.** A tensor's peak is about nine times its root mean square. These rounds are with 8 bits, the old step
  and orthogonal weights; 16 bits take 11.7 and 14.1.

| Transform | Large | Small |
|---|---|---|
| None | 19.9 | 23.7 |
| Random signs and a cosine transform | 13.8 | 17.5 |
| Shrinking the three largest directions of the last A | 16.3 | 22.8 |
| Both | 12.3 | 14.3 |
| The cosine transform, after shrinking the all-ones direction | 12.9 | 15.2 |

The last row needs nothing in the broadcast, and is worth about two bits. With the new step it saved only 2 to 5% of the time, because six or seven
of a sum's bits are carries. It would slow every satellite's encoding and hide a tensor's zeros.
