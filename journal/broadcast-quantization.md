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
