# Stock classifiers with many BatchNorm layers

## Problem

Skewed satellites, and rounds of one or two tiles a satellite, need frozen BatchNorm statistics. A new module's
statistics are 0 and 1, so nothing normalizes, and the default initializations of deep models rely on normalization.
torchvision's `mobilenet_v3_small` and `efficientnet_b0` stayed at an accuracy of 0.10 for 30 rounds.

## Choice

For a new module with ten or more matrices, each layer that feeds a BatchNorm is scaled so that its outputs have a
root mean square of 1 on three random images. That needs no data, so the weights still follow from the seed, and it
changes nothing under batch statistics. Setting the running variances instead was rejected without a trial: Shampoo's
steps assume weights of the usual scale.

These are link-free runs on unmoved 32-pixel EuroSAT tiles: 40 rounds of 8 × 24 samples, one seed, 400 validation images.
They show that a model trains, and are too short to tune it.

| After equalizing | `shufflenet_v2_x0_5` | `mobilenet_v3_small` | `squeezenet1_1` |
|---|---|---|---|
| `shampoo`'s defaults, which shrink every layer to 0.45 | 0.63 | 0.20 | 0.67 |
| No shrinking | 0.50 | 0.48 | 0.67 |
| No shrinking and no whitening | 0.42 | 0.37 | 0.66 |
| No shrinking, a quarter of the step | 0.63 | 0.44 | 0.70 |
| **Shrinking to the power 6 / depth, step times (6 / depth)^0.3** | 0.65 | 0.43 | |
| `soap` with a step of 0.003 | 0.65 | 0.50 | 0.57 |

With that choice, torchvision's `resnet18` reaches 0.77, `googlenet` 0.74 and `efficientnet_b0` 0.30, and timm's
`convnext_atto` 0.62 and `vit_tiny_patch16_224` 0.64. The pretrained `facebook/dinov2-small` of transformers reaches 0.88.
The models with squeeze-and-excitation blocks remain slow, and `soap` does better on both (0.55 and 0.41).
