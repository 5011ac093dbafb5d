# The broadcast: under three bits a weight on slow uplinks

## Problem

At 250 kbit/s on 16 uplinks, each bit per weight of a 100 MB model takes 6.25 s. At 8 bits, the
broadcast is 50 s of a 53 s round, while the way back is nearly free. A broadcast must stay
self-contained, so that a satellite which missed versions needs no catch-up. That rules out deltas.

All figures are link-free runs of `benchmarks/algorithms`: `kfac`, `patch_cnn` on EuroSAT to 0.80,
unmoved `shards`, 60 satellites × 160 samples, seeds from 100.

## Plain rounding fails

With one step size per output, 5 bits missed the target on all three seeds within about 26 rounds (on
fast links, 300 × 30), where 8 bits take 13. The layers' inputs are strongly correlated, so weights are
large in directions that barely matter and must be precise in a few that do.

## Choice

`ShapedCodec` rounds with error feedback in the metric of both Kronecker factors, gives each row and
column a step that follows its sensitivity, and Huffman-codes the integers. Satellites send the factors
with their updates, for any algorithm.

| Bits | 8 (plain) | 5 | 4 | **3** | 2.5 | 2 | 1.5 |
|---|---|---|---|---|---|---|---|
| Rounds | 12, 13, 12 | 12, 13, 11 | 14, 12, 12 | 14, 13, 13 | 15, 16, 16 | 29, 25, 22 | stays at 0.67 to 0.70 |
| Time (s) | 690 | 439 | 385 | **322** | 330 | 452 | |

That is 2.1x by itself. With the final `kfac` at 200 × 48, 8 bits take 659 s and 3 bits 296 s. Settings
searched for this case (2.7 bits, whole factors, more damping and weight decay) take 273 s.

The narrow broadcast is used where one downlink is at least six times as fast as all uplinks together.
That threshold is estimated from the sizes, not measured: the update grows by about four times the bits
that the broadcast saves.

## What did not help

| Change (four seeds) | 3 bits | 2.5 bits | 2 bits |
|---|---|---|---|
| None (three seeds) | 322 s | 330 s | 452 s |
| The server adopts the rounded model in round 1 | 332 | | 3 of 4 over 400 |
| It also moves halfway to it in every round | 343 | | at most 0.79 by 400 s |
| It adopts it in every round | over 400 | | at most 0.73 |
| No output factor (damping 100) | 339 | | at most 0.80 |
| Input damping 0.0005; 0.02 (from 0.003) | 333; 326 | | |
| Run-length matches in the deflate stream | | 341 | 4 of 4 over 400 |
| The same, after a Wiener filter of strength 0.2; 1 | | 362; 395 | |

The filter shrinks the directions that the factors call unimportant, as reverse water-filling prescribes.
It was expected to save bits at no cost, and it cost rounds.

## What this does to the value of moves

Cheaper rounds favor one gradient, which needs no moved tiles. `local_kfac` with a free floor of 200
tiles per class takes 9 rounds of 480 samples and 312 s at 3 bits on 80 satellites, against 273 s for
`kfac` without moves. So for `patch_cnn` to 0.80 at this uplink rate, moving gains nothing.

## Every matrix needs a bound

The first `ShapedCodec` was measured only on `patch_cnn`, whose matrices all have factors. It gave a matrix with
factors a step in units of the loss, and one without a step in units of its deviation, and searched for one
resolution for both. With a grouped convolution, attention or an LSTM, one kind took all the bits and the other was
rounded to zero: a small depthwise model reached 0.28 where 8 bits reached 0.69.

Now a matrix without factors is on the plain 8-bit grid. Every other one gets at most 0.6 bits less than the mean,
and its damping is raised until its relative error is below 2^(2.25 - bits). The depthwise model reaches 0.60 in 18
rounds, and 0.66 in 21 with 8 bits. `patch_cnn` at 2.7 bits takes 13.8 rounds before and after (six seeds).

| `kfac`, 60 × 160, nine seeds | Exact | 3.5 bits | **2.7 bits** |
|---|---|---|---|
| Rounds | 11.9 | 12.8 | 13.8 |
| Rounds × bits | | 44.8 | 37.3 |

So 2.7 bits cost 16% more rounds, which is above the aim of 10%. They stay, because 3.5 bits would take 20% more
mission time on these uplinks. Encoding is slow for large models: a minute a round for ResNet-18 on a busy machine.

## The first layer, and the width of a checkpoint

With Shampoo's whitened first layer, the plain 8-bit grid cost 13% more rounds (208 against 185), and a 6-bit
checkpoint lost nine points of accuracy. Rounding one matrix at a time to 8 bits showed why: the first layer of
`patch_cnn` changed the logits by 0.22 in root mean square, and each of the others by 0.02 to 0.03. `conv_net` gave 0.18
against 0.01 to 0.03. A first layer with at most a tenth of the weights now gets five more bits, which costs
`patch_cnn` 2% of its bytes. Sending it as float32 also works, and costs 9%.

| Validation accuracy, three seeds | float32 | **8 bits** | 7 | 6 | 5 | 4 |
|---|---|---|---|---|---|---|
| `patch_cnn`, `shampoo`, without the five bits | 0.884 | 0.880 | 0.876 | 0.793 | 0.660 | 0.443 |
| `patch_cnn`, `shampoo` | 0.883 | 0.883 | 0.882 | 0.880 | 0.876 | 0.862 |
| `patch_cnn`, `kfac` | 0.854 | 0.854 | 0.851 | 0.819 | 0.723 | 0.464 |
| `mlp`, `shampoo` | 0.703 | 0.702 | 0.702 | 0.701 | 0.695 | 0.677 |
| `conv_net`, `shampoo` | 0.893 | 0.893 | 0.892 | 0.890 | 0.889 | 0.878 |

Checkpoints use 8 bits, the narrowest width that loses nothing measurable for any of them.

## Frozen weights

They were sent as float32 in every round. Now the committed state records which satellites have contributed to a
round since they last lost tiles. The planner first plans without the frozen weights, and keeps that plan if all of
its trainers are among those. Otherwise it plans again with them, and the whole forest receives them. Sending
them only down the branches with new trainers would save more, and was not built. The satellites of a host share
one copy, since 600 copies of ResNet-18 would take 27 GB.
