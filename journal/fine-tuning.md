# Shampoo for pretrained models

## Problem

Pretrained ResNet-18 on 600 satellites had 0.903 after 12 rounds, and the target was 0.95. Its recipe was the one tuned
for new models with a few layers. Every round costs half a minute of wall-clock time, so the rounds mattered as much as
[their cost](large-model-rounds.md).

## Method

The trials are link-free, on 64-pixel EuroSAT tiles with the real codecs. A summed gradient does not depend on the
placement, so they use one to eight balanced satellites. They compute in bfloat16 to save time; real runs use float32.
Unless stated otherwise, a round has 1,536 samples and a cell is one trial's validation accuracy. Differences under
about 0.006 are noise. Only seeds 1 to 3 were used for tuning.

## What was wrong

| Change | Round | Before | After |
|---|---|---|---|
| Bound a step at the whole linearized loss instead of 0.28 of it (rate 0.2) | 16 | 0.917 | 0.934 |
| Five times the step for the new classifier (rate 0.1) | 16 | 0.890 | 0.930 |
| A quarter of the step for BatchNorm's scales and biases | 16 | 0.930 | 0.938 |
| Halve the classifier's step again, from 0.51 to 0.26 | 24 | 0.937 | 0.950 |
| Weight decay of 0.3 instead of 0.04 | 24 | 0.937 | 0.853 |
| Scale each output's step by its weights' norm, seed 1 | 20 | 0.942 | 0.944 |
| The same, seed 2 | 8, 20 | 0.761, 0.924 | 0.906, 0.947 |

**Dead outputs.** The first two convolutions of these weights have outputs whose weights are zero. Their running
variance is zero too, so the frozen BatchNorm multiplies them by up to 144, against a median of 0.6. Shampoo gives every
output a step of the same length, and the loss spiked when one of them became active. The first two sweeps mistook this
for sensitivity to the momentum and the damping. `Recipe.scales_outputs` multiplies an output's gradient and step by its
norm over the matrix's root mean square norm, but by at most 1.

**Weight decay** shrinks the activations of every layer against running means that stay fixed. It is now 0. That
rests on the trial with 0.3: the old settings without any decay had 0.911 after 16 rounds, and 0.919 with 0.04.

## What gained nothing

The first choice had all of the above, with a rate of 0.22 and a loss bound of 0.7. After 20 rounds:

| Variant | Seed 1 | Seed 2 |
|---|---|---|
| **First choice** | 0.944 | 0.947 |
| Factors of up to 600 instead of 160 rows | 0.939 | 0.945 |
| Nesterov momentum of 0.75 | 0.941 | 0.942 |
| 16-bit broadcasts and 20-bit updates | 0.941 | 0.944 |
| A rate of 0.4 instead of 0.22 | 0.944 | 0.941 |
| Shorter steps in wide layers | 0.940 | 0.942 |
| A third of the first layer's step, and `vector_ratio` = 0.03 | 0.944 | 0.946 |

After 12 rounds the first choice has 0.931. Whole factors without blocks had 0.907, powers near 1 had 0.92, a loss
bound of 1.5 had 0.930, and `vector_ratio` = 0.2 had 0.911. Earlier sweeps found no gain from lookahead, batch
statistics, a decomposition in every round or a longer average.

## Steps relative to the weights

Accuracy was too noisy to rank further variants, so the last sweep used the validation loss. It has 3,072 samples a
round. Cells are the accuracy and the loss after 18 rounds.

| Variant | Seed 1 | Seed 3 |
|---|---|---|
| First choice | 0.951, 0.152 | 0.949, 0.149 |
| **Steps of 3.2% of each layer's weights, and a loss bound of 1.2** | 0.953, 0.133 | 0.951, 0.136 |
| That, with a third of the damping and a replay share of 0.9 | 0.951, 0.136 | 0.954, 0.128 |

On 600 satellites with seed 0, the second row needs 16 rounds and 13.0 s of mission time, and the first 18 and 14.2 s.

## Other models

Nothing was tuned on these. The first two have 384 samples a round.

| Model | Rounds | Old settings | First choice | Final settings |
|---|---|---|---|---|
| timm's `resnet50.a1_in1k` | 16 | 0.537 | 0.925 | 0.930 |
| `facebook/dinov2-small`, 56 pixels | 16 | 0.872 | 0.934 | 0.949 |
| `conv_net`, warm start at 0.69, 4,096 samples | 24 | 0.831 | 0.832 | |
| The same with 256 samples | 120 | 0.860 | 0.838 | |

Because of the last row, the new settings apply only to pretrained models with ten or more matrices.
`examples/resnet18.toml` on EuroSAT, with 16-pixel tiles and a target of 0.75, takes 8.8 s instead of 9.5 s.

## Samples and trainers

These trials and runs use the first choice.

| Samples a round | 96 | 384 | 768 | 1,536 | 3,072 |
|---|---|---|---|---|---|
| Rounds to 0.92 | 50 | 17 | 12 | 11 | 10 |
| Rounds to 0.935 | | 30 | 18 | 16 | 12 |

That is a critical batch of about 500 to 650 samples. `critical_sample_count` = 200 instead of 670 changed no row.
With 96 samples, the final settings have 0.883 after 20 rounds and 0.913 after 60, and the first choice 0.867 and 0.922.

The predictor assumes a critical batch of about 2,700 for this job, so the guess was that the planner's rounds of
6,200 samples were too large. Real runs with seed 1 did not confirm it. With 5 samples a satellite, the first version
at 0.95 was number 22, at 17 s. With the planner's 9 to 12 it was number 18, at 15 s. The two runs also differed in
`vector_ratio` (0.03 and 0.005). Links take two thirds of a round, so half the samples shorten it by only about 5%.
Fewer trainers were not run: they would have the same links to cross, and fewer samples.

The predictor was left alone. It predicts 41 s for the job of 13 s, and 10.8 s for the example's 8.8 s. Its ceiling of
0.95 for unknown models is too low for this one.
