# Preinstalled weights, a solved head and tied updates

## Problem

On the fleet of `examples/orbit.toml`, the first lease of a pretrained model needs about 800 s of uplink, and a round of
ResNet-18 takes 12 s, of which 10 s are one sample's arithmetic. A link-free study found that a head solved from summed
features, followed by updates that are tied to one filter, reaches 0.95 on EuroSAT 2.3 times sooner. It had no real run, and
it charged the codecs at a scale that has since been [corrected](charge-scales.md).

## Design

Both methods are stages of the mechanism that grows new kernels, so the codecs, the charges, the checkpoints and the release
rule needed no further case. A stage's flat vector holds only what the stage changes. `ParameterLayout.preinstalled` supplies the rest.

| Choice | Alternative | Why |
|---|---|---|
| The pretrained kernels are outside the stage's vector. | Append the matrices to the whole vector, and mark the kernels as frozen. | That works without `preinstalled`, but the state that a handover ships would grow instead of shrinking to an eighth. Every round with a new trainer would also carry the kernels as float32, four times an ordinary broadcast. It was not built. |
| The weights are part of a satellite's software. | Store them in its directory, and uplink them again after a wipe. | The code that runs the model survives a wipe too. Nothing then has to track who holds them. |
| The head takes exactly one round. | Sum over rounds until there are enough samples. | Three versions from cheap rounds without a step would satisfy the stopping rule too easily. |
| The head's sums are exact 64-bit integers. | Quantize them like a gradient. | The first round has no ranges to go by, and the exact sums are still smaller than a tied update: 19.5 against 44 Mbit. |
| A kernel's step is as long as with free taps. | Tune a new step size. | The study used that length. Shampoo takes the norms from the pretrained kernel, since the matrix starts at 0. |
| The search prices the stage after the head. | Price the present stage, as for the others. | The head's round has almost no broadcast, which would favour the ground as the leader for the whole job. |

The tied gradient is one matrix product of the filtered inputs with the output gradients. The kernel is no parameter in that pass,
so autograd never computes its gradient. A test counts the executed products with PyTorch's `FlopCounterMode`.

## The head's ridge and scale

The study added 0.03 of the mean variance to the diagonal, and multiplied the solution by 0.1. Both suit its 1,800 samples, but a real first
round has whatever the planner gives it. Cells are the validation accuracy of ResNet-18's features, from one draw of held-out test tiles.

| Samples | Ridge 0.03 | 0.1 | 0.3 | 1 | 3 | A class's mean logit with the study's settings |
|---|---|---|---|---|---|---|
| 60 | 0.599 | 0.604 | 0.612 | 0.631 | 0.642 | 145 |
| 200 | 0.690 | 0.716 | 0.741 | 0.755 | 0.749 | 22 |
| 600 | 0.792 | 0.813 | 0.828 | 0.824 | 0.811 | 3.5 |
| 1,800 | 0.848 | 0.855 | 0.851 | 0.841 | 0.814 | 1.7 |

A fixed factor gives logits of over 100 if the samples are fewer than the features. The solution is therefore scaled to a mean logit of 2,
and the ridge is 0.5.

## Measurements

**No run has reached 0.95 yet, so the gain in time to that target is not measured.** A full-size run needs about 60 s of CPU time
a round with both methods, and 145 s without (0.10 and 0.24 s for each satellite's update). The runs below were stopped early, and `check` did
not run on them. `benchmarks/fine_tuning.toml` and its variant `whole` are the pair to measure.

The nominal costs of a round on that fleet follow from the charges.

| Stage | A sample (s) | Broadcast (Mbit) | Update (Mbit) | The leader's step (s) |
|---|---|---|---|---|
| `head` | 3.4 | Only its header | 19.5 | 0.005 |
| `tied_update` | 7.2 | 27 | 44 | 0.14 |
| `whole` | 10 | 201 | 339 | 1.16 |

The 24 satellites have the same total speed as the 600, and draw 25 samples each, so a round has 600 samples too. Cells are the
validation accuracy of a version, and the mission time of the next round's end, by which the ground had reported it.

| Satellites, seed | Methods | Version 1 | 3 | 6 | 7 | 11 | 13 | A round (s) |
|---|---|---|---|---|---|---|---|---|
| 600, 1 | Both | 0.838, 16 s | 0.879, 32 s | 0.911, 55 s | 0.929, 63 s | 0.940, 93 s | 0.943, 109 s | 7.7 |
| 24, 200 | Both | 0.834, 13 s | 0.877, 28 s | 0.904, 51 s | 0.915, 58 s | 0.932, 89 s | | 7.6 |
| 24, 200 | Neither | 0.350, 25 s | 0.807, 49 s | 0.888, 84 s | 0.894, 96 s | | | 11.8 |
| 24, 201 | Neither | 0.454, 25 s | 0.783, 49 s | 0.894, 84 s | 0.895, 96 s | | | 11.8 |

A round is 1.55 times shorter. On seed 200, 0.89 is passed after 43 s instead of 96 s. The head's lead of two or three rounds counts for
less at a higher target, so 1.8x at 0.95 needs 14% fewer rounds than the baseline. The study had 17 against 23. Neither method has had a real run by itself.

## A bug that only a resumed run showed

The stage's layout first computed the kernels' norms from the weights. A resumed run reads the planner's layout from `profile.json`, which has no
weights, and crashed. The restarts of the in-process tests keep their objects, and all passed. The norms are now a field of the layout.
