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
