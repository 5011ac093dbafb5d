# Corrupted updates

## Problem

One flipped bit in 1% of the updates ended a job with a named algorithm as `diverged`, and the message advised a lower learning rate.
Of a float's 32 bits, the highest of the exponent turns any value below 2 into one that is up to 2^128 times as large.

## Options

| Option | Result |
|---|---|
| A checksum between training and encoding | It finds every injected flip, but only because the fault is injected between its two passes. It misses an error inside the algorithm. Rejected. |
| Compute a suspicious update again | It has no bias, but takes a second round of the processor. |
| Clip each update to 3 times the median norm | It cut the recall of a rare class from 0.41 to 0.09 without any fault. See below. |
| A median or trimmed mean on the leader | The leader sees only the sum. |
| **Compare the largest element with the norm of the others in the same update** | Chosen. It has no scale, so a rare class's weight cannot trigger it. |

The element is set to 0, so the update loses less than its own samples.

## The threshold

The first guess was 1: an error that passes would then be no larger than the update, which is the cost of dropping it. Intact updates exceed that.
These are the largest ratios in 2,400 updates of one sample each, over 60 rounds on EuroSAT:

| Model | `shampoo` | `kfac` | `local_soap` | `fedavgm` |
|---|---|---|---|---|
| `patch_cnn` | 1.5 | 0.6 | 1.9 | 0.5 |
| `conv_net` | 2.0 | | | 0.9 |

`mlp` with `local_soap` reached 5.7 and 8.0 on two data sets. With eight samples, no ratio exceeded 1. Under `shampoo` the largest element
was a bias. The output bias alone can reach the square root of one less than the number of classes. The threshold is 16, so that a run without faults
counts no corrupted update.

An error below the threshold passes. It can be 16 times one update's norm, in one element of one of hundreds of updates. That was not measurable:

| Flips | Guard | Accuracy after 60 rounds | Repairs |
|---|---|---|---|
| None | None, or 16 | 0.833, the same on every seed | 0 |
| In 1% of the updates | None | Diverged on every seed, after 16 rounds on average | |
| In 1% | 16 | 0.830 | 3 |
| In 50% | 16 | 0.834 | 133 |
| In 50% | 4 | 0.828 | 142 |
| The largest element times 256, in 0.5% | None | Diverged on every seed | |
| The same | 16 | 0.834 | 59 |

These are means of four seeds of link-free trials: `shampoo`, `patch_cnn`, EuroSAT, 200 satellites with one sample each. Seeds differ by about 0.005.

## Rare classes

In the same trial, only two satellites held the class Highway, and nothing was flipped.

| Guard | Accuracy | Recall of Highway | Updates changed, of 12,000 |
|---|---|---|---|
| None | 0.808 | 0.41 | 0 |
| The chosen one | 0.808 | 0.41 | 0 |
| Clipping at 3 times the median norm | 0.796 | 0.09 | 1,904 |

## Custom algorithms

The first version applied the threshold to every algorithm. A review showed that it turned the valid update `[0, 0.17, 0.01]` into
`[0, 0, 0.01]` without any fault, which breaks the promise of an unbiased mean. No ratio is safe for code that we have not measured.
A custom algorithm now loses only an element that would otherwise count as divergence. The cost is that a flip below that limit passes, and can
be worth more than the update's samples. Computing a suspicious update again would end that, at the price of a second step.

## Not covered

Statistics beside the update, such as Kronecker factors or a custom algorithm's counts, may be one-hot on purpose. They are not tested.
An error that has spread through local steps cannot be told from divergence.
