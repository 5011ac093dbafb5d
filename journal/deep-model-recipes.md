# Recipes for deep and pretrained models

## Problem

`auto` was tuned on `patch_cnn`. With those settings K-FAC takes `conv_net` to 0.70 in 10 rounds and
then stays below 0.84. BatchNorm, a 250 kbit/s uplink and pretrained weights each add a condition, and
a recipe must follow from the layout, since users' models have no known name.

Unless noted, figures are single link-free trials on EuroSAT with seed 1, on a few satellites drawn
anew from 600 in each round. They give the rounds until three consecutive versions pass an accuracy.
Differences under about 1.2x are noise.

## One gradient a round, `conv_net` on `ocean`

The base is SOAP with rate 0.04, momentum 0.8, second-moment decay 0.85, weight decay 0.1 and five
rounds of warm-up.

| Change | Samples a round | 0.80 | 0.85 | 0.88 | 0.90 |
|---|---|---|---|---|---|
| None | 9,600 | 41 | 54 | 80 | 108 |
| 16-bit updates; with a float32 broadcast too | 9,600 | 40; 39 | 60; 60 | 80; 88 | >110 |
| 16 bits, lookahead 0.7 | 9,600 | 47 | 75 | 101 | >110 |
| 16 bits, rate 0.08, weight decay 0.2 | 9,600 | 50 | 72 | >110 | |
| None | 5,760 | 42 | 59 | 89 | >110 |
| The settings of `patch_cnn` | 5,760 | 43 | 65 | 108 | >110 |
| Each layer's rate by its own inputs | 5,760 | 40 | 61 | 83 | >108 |
| Momentum after preconditioning | 5,760 | 45 | 64 | 98 | |
| Each side's covariance whitened by the other's | 5,760 | 48 | 65 | 92 | |
| Muon, whitened by fleet-wide blocks of 73 inputs | 5,760 | 44 | 71 | >80 | |
| K-FAC with the settings of `patch_cnn` | 5,760 | 46 | >85 | | |
| K-FAC with half the rate and more momentum | 5,760 | 57 | >90 | | |
| The same with weight decay, averaged factors and steps of at most 0.1 of the weights | 5,760 | 28 | 45 | 75 | |

I expected 8-bit rounding to hide the small eigenvalues, and it costs nothing. No variant of SOAP was
clearly better, so none is in the product. K-FAC's update is 5.4 times as large, so it is a candidate
only where the uplink sets the round's time.

## Local steps, `conv_net` on `shards` after moves

Twelve satellites train on 1,024 samples each and hold at least 200 tiles of every class. The cost is
a sample's operations relative to SGD.

| Local direction | Cost | 0.80 | 0.85 | 0.88 | 0.90 |
|---|---|---|---|---|---|
| `local_kfac` | 1.40 | 8 | 15 | >27 | |
| Muon, five iterations | 1.25 | 11 | 16 | 28 | >32 |
| Whitened by the satellite's own input factors, and normalized | 1.28 | 9 | 13 | 19 | 29 |
| The same with output factors | 1.31 | 8 | 12 | 20 | 31 |
| Whitened, then three iterations of Muon: `local_muon` | 1.42 | 8 | 11 | 16 | 27 |

With 24 satellites, 512 samples and a floor of 100:

| Condition | 0.80 | 0.85 | 0.88 | 0.90 |
|---|---|---|---|---|
| Broadcast of 4; 2.5; 1.5 bits | 10; 10; 14 | 15; 15; 24 | 24; 24; >40 | 35; 40; >40 |
| 8 bits, rate 0.09 for 0.06, server momentum 0.8 for 0.75 | 9 | 13 | 21 | 31 |
| 2 bits, floor 25 | 12 | 17 | 36 | >40 |
| 8 bits, unmoved `ocean` | 11 | 18 | 31 | >40 |
| 8 bits, unmoved `shards` | at most 0.50 in 15 rounds | | | |
| Unmoved `shards`, one gradient at 3 bits: K-FAC; SOAP | 24; 40 | 37; 60 | 56; 98 | 82; >110 |

A plain 4-bit grid ended at 0.72. I blamed the server for adding the change to unrounded weights, and
adding it to the rounded ones was worse (0.64). The cause was the first and last matrix: with those two
at 8 bits, 0.88 took 25 rounds, and 21 with error diffusion along the inputs, against 15 at 8 bits
throughout. The product uses the shaped codec instead.

## BatchNorm on `shards`, with SOAP

| Model | Statistics | 0.70 | 0.80 | 0.88 |
|---|---|---|---|---|
| `conv_net_bn` | Of the batch, unmoved | at most 0.60 | | |
| | Of the batch, floor 10 | 13 | 24 | 56 |
| | Frozen at their initial values, unmoved | 25 | 45 | 95 |
| 8-layer ResNet | Of the batch, floor 20 | 18 | 42 | |
| | Frozen, unmoved | 37 | >60 | |
| | Frozen after round 1, unmoved | >60 | | |

So BatchNorm does not make moving necessary: frozen, it trains like `conv_net`. Without that, `none`
would be a weak baseline. `auto` freezes whenever round 1 is skewed, which gives up the factor of up
to 2 in the early rounds that moves and batch statistics would gain. Unfreezing in mid-run was not tried.

## ResNet-18

| Weights | Statistics | Rate | Result |
|---|---|---|---|
| Random | Frozen | 0.04; 0.008 | 0.28; 0.54 at round 14 |
| Random | Of the batch, `iid` | 0.04; 0.009 | 0.70 in 23; 18 rounds |
| Pretrained | Frozen | 0.002; 0.008; 0.03 | 0.70 in 18; 10; 17 rounds |
| Pretrained | Of the batch, floor 50 | 0.03 | 0.70 in 10 rounds |

SOAP moves every weight by about the same amount, so the rate now falls with the root of all layers'
inputs, which gives 0.008 here. Pretrained weights can have any scale before a BatchNorm, so their
steps are also bounded at 4% of each matrix. Only timm's weights were measured.

## Other modules

FedAvgM had a free floor of 100, 128 samples a satellite, and the best of three settings (two for
ResNet-18), so it is only lightly tuned. Its round is about twice as long.

| Module | Rounds to 0.80: SOAP | FedAvgM |
|---|---|---|
| `examples/custom_model.py` | 35 | >150 |
| LeNet | 36 | >150 |
| Two-layer vision transformer | 37 | 113 |
| Pretrained ResNet-18 | 17 | 0.63 at round 30 |

## Real runs at 600 satellites

These are single runs with seed 0 and `planned`, and each passed `check`. The planner has changed since.

| Variant | Tiles a satellite | Algorithm | Rounds | Mission time | Test accuracy |
|---|---|---|---|---|---|
| `deep` | 2,000 | SOAP | 154 | 190 s | 0.900 |
| `batch_norm`, with batch statistics and moves | 2,000 | SOAP | 123 | 154 s | 0.900 |
| `deep_slow_uplink` | 4,000 | K-FAC, then `local_muon` | 22 | 955 s | 0.901 |
