# Two scales for arithmetic

**Problem.** The real tiles and the real model are scaled down by different ratios. In the reference
job, a real sample stands for 548,000 times its operations, and a real parameter for 1,854. A satellite's
codec operations used the first ratio, and the same operations on the server used the second. That
added 2.4 s to each round of about 15 s.

**Rule.** Work on tiles is charged in samples. Work on parameters is multiplied by the model's ratio, and
charged at the processor's `flops`. A plan logs the real counts, and `check` recomputes both costs from them.

## Review of every factor

The times are those of `examples/orbit.toml` with `patch_cnn`, led from orbit.

| Item | Before | Now |
|---|---|---|
| Codecs on a trainer | Tile scale: 2.42 s a round | Parameter scale: 0.008 s |
| Local preconditioning and Newton-Schulz steps | Tile scale: a sample of `local_kfac` cost 1.38, and one of `local_muon` 1.50 | 1.09 and 1.02. Only the estimation of factors grows with the pixels. |
| The corrections of FedProx and SCAFFOLD | Tile scale: SCAFFOLD's round cost 4.87 s | 0.016 s |
| The first window of local factors | Charged whole, beside a rate per sample that already covers a share of it | The tightest linear bound: a quarter less with the default `statistics_share` |
| Frozen weights | Charged as rounded values, although they are copied or omitted | Not charged |
| Updates of 64 bits | Their encoding was free | Charged like any other value |
| Shaped rounding of a second broadcast vector | Free | Charged |
| The default of `training.flops` | It followed the scenario's `tiles_per_s`, even if a table replaced that for every satellite. A fleet at 0.1 tiles a second then took its step 20 times too fast. | It follows the fleet's median. |
| Bits of broadcasts, updates and carries; the server's step | Parameter scale | Unchanged |

These stay bounds, because a plan fixes its deadline before the leader knows the data:

- The shaped codec is charged six search steps, and may need fewer.
- Every round is charged the whitening's measurement and eigendecomposition, which only the first
  rounds execute. That is at most 2.3 ms of a round of 12.7 s. Removing it needs a second cost for each recipe in the planner.
- A local algorithm's factors are charged by a linear bound, which is exact at one sample count in each refresh period.

In a fleet of mixed processors, the step still takes equally long on every satellite. Scaling it with
the leader's own speed needs a planner that chooses leaders and standbys by that speed.

Adding two sums on a relay, and rounding a checkpoint, are not charged. They take one and eight
operations a value, which is about 0.5 ms and 4 ms there.

## Effect

This is a correction, not a speed-up. These are real runs of `ocean` with 1,000 tiles a satellite, and all passed `check`.

| Seed | Before: s (rounds) | After: s (rounds) | A round before and after (s) |
|---|---|---|---|
| 200 | 1,235 (79) | 994 (78) | 15.6, 12.7 |
| 201 | 1,280 (82) | 931 (73) | 15.6, 12.8 |
| 202 | 1,102 (70) | 1,142 (90) | 15.7, 12.7 |

A round is 1.23 times shorter, and the geometric mean of the job 1.18 times. Seed 202 is later
because the planner chooses slightly different rounds, and a seed's round count varies by 20%.

**A wrong guess.** Only the codec seemed to be affected. The local optimizers had the same fault, which made
those baselines look 1.3 to 1.5 times more expensive than they are.
