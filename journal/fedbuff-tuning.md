# Tuning FedAvg, FedBuff and asynchronous federated learning

The baselines of [the study](../docs/guides/study.md) were tuned on its own scenario, with seed 1 and the policy `none`. The chosen settings are the variants of
`examples/study.toml`. A *score* is the mean validation accuracy at 22, 22.5, 23, 23.5 and 24 hours.

| Method | Trials | Untuned | Chosen, replayed | Chosen, real run | Its test accuracy | Steps | Energy (Wh) |
|---|---|---|---|---|---|---|---|
| FedAvg with server momentum | 29 | 0.653 | 0.796 | 0.789 | 0.789 | 1,126 | 2,944 |
| FedBuff, return in the same pass | 38 | 0.684 | 0.764 | 0.761 | 0.757 | 1,867 | 2,604 |
| Asynchronous, return in the same pass | 13 | not run | 0.763 | not run | | | |
| FedBuff, return on the next pass | 23 | 0.423 | 0.610 | 0.650 | 0.649 | 421 | 1,582 |
| Asynchronous, return on the next pass | 5 | 0.289 | 0.617 | not run | | | |

The real runs are of commit b5ad8ee0 with seed 1, and passed `check`. Their test accuracy is that of the best version. "Untuned" has the default step sizes and batch,
and for FedBuff 64 or 128 samples. In the last row it also has a moving average.

## Method

A real day costs 3 to 11 CPU minutes. `benchmarks/tune_baselines.py` records one schedule for each number of samples, and replays it with other settings
through the real client, codecs and server, in about a minute. The search was by hand, in ten batches, each around the best of the earlier ones.

## Findings

- **Short trainings win.** We guessed that a satellite should use its whole time out of reach. But the uplink takes only 28 s, so a satellite can return several
  updates within a pass. That gives three to five times the updates, and 11 points. The study therefore sets `same_pass_return`.
- **FedAvg needs a fixed, small sample.** With `samples_per_round = "auto"` it made 241 rounds and scored at most 0.732. With 24 it made 1,127. With 12 and 8, each tried
  once, it scored less again.
- **Small batches win**, down to 4. So does a server rate of 2, but FedBuff collapses at 3 or 4 with an exponent of 0.25. We chose 0.5 there.
- **The buffer hardly matters up to 10.** Buffers of 1, 3, 5 and 10 score 0.745 to 0.765 once the server rate follows.
- **FedAvg beats FedBuff by 3 points.** It also uses the links between satellites, and trains 23,000 times a day against 19,000.
- Weight decay and whitening lost, and so did a uniform sampler and no logit adjustment. The study keeps the last two extensions, and the moving average, because they favour the baselines.

## Limits

- Every trial has one seed, so differences of about a point are noise, and the best scores are slightly optimistic. The asynchronous choice is 0.002 below the best trial, which ended later.
- Replays send the model in 8 bits, on the schedule of the real 3 bits. Two replays with 3 bits differed by +0.002 and −0.004. The bit widths were not tuned.
- All buffer sizes replay a schedule of K = 10. That understates larger buffers in the same pass: the replay discards updates that the real scheduler would have deferred.
- The schedule for the next pass was recorded with trainings over all tiles, and subsampled. It has 9% fewer steps than the real run, which scored 4 points more.
- FedAvg's participants were left to the planner, and `min_participation` was not tuned.

## All trials

"Samples" is `samples_per_round`, "Average" is `average_decay`, and "6 h" is the validation accuracy after six hours.

### FedAvg (29 trials)

| Samples | Batch | Local rate | Server rate | Momentum | Average | Other | Steps | 6 h | Score |
|---|---|---|---|---|---|---|---|---|---|
| 24 | 4 | 0.25 | 2 | 0.7 | 0.9 |  | 1127 | 0.702 | 0.796 |
| 24 | 2 | 0.12 | 3 | 0.7 | 0.9 |  | 1127 | 0.695 | 0.796 |
| 24 | 8 | 0.25 | 1 | 0.85 | 0.9 | `broadcast_bits = "auto"` | 1127 | 0.698 | 0.790 |
| 24 | 8 | 0.25 | 1 | 0.85 | 0.9 |  | 1127 | 0.694 | 0.788 |
| 12 | 4 | 0.25 | 1 | 0.85 | 0.9 |  | 1401 | 0.714 | 0.786 |
| 24 | 8 | 0.5 | 1 | 0.7 | 0.9 |  | 1127 | 0.705 | 0.784 |
| 24 | 12 | 0.5 | 1 | 0.85 | 0.9 |  | 1127 | 0.702 | 0.782 |
| 64 | 8 | 0.25 | 2 | 0.85 | 0.9 |  | 645 | 0.693 | 0.780 |
| 64 | 16 | 0.25 | 1 | 0.85 | 0.9 |  | 645 | 0.655 | 0.778 |
| 64 | 16 | 0.5 | 1 | 0.7 | 0.9 |  | 645 | 0.675 | 0.778 |
| 64 | 8 | 0.25 | 1 | 0.85 | 0.9 |  | 645 | 0.688 | 0.777 |
| 8 | 8 | 0.5 | 1 | 0.85 | 0.9 |  | 1539 | 0.691 | 0.775 |
| 24 | 8 | 0.25 | 4 | 0 | 0.9 |  | 1127 | 0.654 | 0.773 |
| 24 | 24 | 0.5 | 1 | 0.9 | 0.9 |  | 1127 | 0.624 | 0.773 |
| 64 | 16 | 0.25 | 1 | 0.92 | 0.9 |  | 645 | 0.684 | 0.771 |
| 64 | 8 | 0.25 | 3 | 0 | 0.9 |  | 645 | 0.635 | 0.762 |
| auto | 32 | 0.25 | 2 | 0.7 | 0.9 |  | 241 | 0.627 | 0.732 |
| auto | 32 | 0.25 | 1 | 0.85 | 0.9 |  | 241 | 0.611 | 0.729 |
| auto | 8 | 0.25 | 1 | 0.7 | 0.9 |  | 241 | 0.632 | 0.717 |
| auto | 32 | 0.5 | 1 | 0.7 | 0.9 |  | 241 | 0.607 | 0.716 |
| auto | 32 | 0.25 | 1 | 0.7 | 0.9 |  | 241 | 0.532 | 0.706 |
| auto | 32 | 0.25 | 2 | 0 | 0.9 |  | 241 | 0.486 | 0.690 |
| auto | 32 | 0.25 | 1 | 0.7 | 0.9 | `weight_decay = 0.003` | 241 | 0.494 | 0.688 |
| 64 | 32 | 0.25 | 1 | 0 | 0 |  | 645 | 0.511 | 0.687 |
| auto | 8 | 0.1 | 1 | 0 | 0.9 |  | 241 | 0.425 | 0.678 |
| auto | 32 | 0.1 | 2 | 0 | 0.9 |  | 241 | 0.402 | 0.678 |
| auto | 32 | 0.25 | 1 | 0 | 0.9 |  | 241 | 0.420 | 0.673 |
| auto | 32 | 0.25 | 1 | 0 | 0 |  | 241 | 0.438 | 0.653 |
| auto | 32 | 0.25 | 1 | 0 | 0.9 | `whitening = true` | 241 | 0.399 | 0.642 |

### Asynchronous, return in the same pass (13 trials)

| Samples | Batch | Local rate | Server rate | K | Exponent | Average | Other | Steps | 6 h | Score |
|---|---|---|---|---|---|---|---|---|---|---|
| 32 | 4 | 0.25 | 0.4 | 1 | 0.25 | 0.9967 |  | 15279 | 0.664 | 0.765 |
| 16 | 8 | 0.5 | 0.3 | 1 | 0.25 | 0.9967 |  | 18671 | 0.663 | 0.763 |
| 32 | 8 | 0.5 | 0.3 | 1 | 0.25 | 0.9967 |  | 15279 | 0.666 | 0.763 |
| 32 | 16 | 0.5 | 0.3 | 1 | 0.25 | 0.9967 |  | 15279 | 0.643 | 0.760 |
| 64 | 16 | 0.5 | 0.3 | 1 | 0.25 | 0.9967 |  | 12171 | 0.633 | 0.759 |
| 64 | 8 | 0.25 | 1.5 | 1 | 0.75 | 0.9967 |  | 12171 | 0.630 | 0.755 |
| 32 | 8 | 0.25 | 0.5 | 1 | 0.5 | 0.9967 |  | 15279 | 0.653 | 0.753 |
| 64 | 8 | 0.25 | 0.3 | 1 | 0.25 | 0.9967 |  | 12171 | 0.645 | 0.752 |
| 64 | 8 | 0.25 | 0.6 | 1 | 0.5 | 0.9967 |  | 12171 | 0.656 | 0.747 |
| 64 | 8 | 0.25 | 0.3 | 1 | 0.5 | 0.9967 |  | 12171 | 0.603 | 0.723 |
| 64 | 32 | 0.25 | 2 | 1 | 1 | 0.9967 |  | 12171 | 0.527 | 0.719 |
| 64 | 32 | 0.25 | 0.5 | 1 | 0.5 | 0.9967 |  | 12171 | 0.527 | 0.716 |
| 64 | 32 | 0.25 | 0.5 | 1 | 1 | 0.9967 |  | 12171 | 0.400 | 0.667 |

### FedBuff, return in the same pass (38 trials)

| Samples | Batch | Local rate | Server rate | K | Exponent | Average | Other | Steps | 6 h | Score |
|---|---|---|---|---|---|---|---|---|---|---|
| 16 | 8 | 0.5 | 2 | 10 | 0.5 | 0.9667 |  | 1867 | 0.648 | 0.764 |
| 64 | 4 | 0.25 | 2 | 10 | 0.25 | 0.9667 |  | 1217 | 0.625 | 0.762 |
| 16 | 4 | 0.25 | 2 | 10 | 0.5 | 0.9667 |  | 1867 | 0.663 | 0.761 |
| 32 | 8 | 0.5 | 2 | 10 | 0.25 | 0.99 |  | 1527 | 0.636 | 0.758 |
| 32 | 8 | 0.25 | 2 | 10 | 0.5 | 0.9667 |  | 1527 | 0.658 | 0.757 |
| 32 | 8 | 0.5 | 2 | 10 | 0.25 | 0.9667 |  | 1527 | 0.637 | 0.755 |
| 32 | 8 | 0.5 | 0.8 | 3 | 0.25 | 0.99 |  | 5093 | 0.651 | 0.754 |
| 32 | 2 | 0.12 | 3 | 10 | 0.25 | 0.9667 |  | 1527 | 0.558 | 0.754 |
| 32 | 4 | 0.25 | 2 | 10 | 0.5 | 0.9667 |  | 1527 | 0.664 | 0.754 |
| 32 | 8 | 0.5 | 2 | 10 | 0.25 | 0.9667 | `broadcast_bits = "auto"` | 1527 | 0.602 | 0.751 |
| 64 | 8 | 0.25 | 1 | 10 | 0.25 | 0.9667 | `server_momentum = 0.6` | 1217 | 0.613 | 0.748 |
| 64 | 8 | 0.25 | 2 | 10 | 0.5 | 0.9667 |  | 1217 | 0.655 | 0.748 |
| 64 | 8 | 0.25 | 1.5 | 5 | 0.25 | 0.9833 |  | 2434 | 0.597 | 0.745 |
| 64 | 8 | 0.5 | 2 | 10 | 0.25 | 0.9667 |  | 1217 | 0.616 | 0.744 |
| 64 | 8 | 0.5 | 2 | 10 | 0.25 | 0.9667 |  | 1217 | 0.616 | 0.744 |
| 64 | 8 | 0.25 | 2 | 10 | 0.25 | 0.9667 | `gradient_clip = 8` | 1217 | 0.582 | 0.743 |
| 64 | 32 | 0.5 | 2 | 10 | 0.5 | 0.9667 |  | 1217 | 0.539 | 0.741 |
| 64 | 32 | 0.25 | 2 | 10 | 0.25 | 0.9667 |  | 1217 | 0.586 | 0.736 |
| 64 | 8 | 0.25 | 2 | 10 | 0 | 0.9667 |  | 1217 | 0.538 | 0.730 |
| 64 | 8 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 1217 | 0.598 | 0.723 |
| 64 | 32 | 0.25 | 2 | 10 | 0.5 | 0.9667 |  | 1217 | 0.536 | 0.721 |
| 64 | 32 | 0.25 | 4 | 10 | 0.5 | 0.9667 |  | 1217 | 0.457 | 0.712 |
| 160 | 8 | 0.25 | 1.5 | 10 | 0.5 | 0.9667 |  | 826 | 0.575 | 0.712 |
| 32 | 4 | 0.25 | 3 | 10 | 0.25 | 0.9667 |  | 1527 | 0.488 | 0.710 |
| 64 | 32 | 0.25 | 2 | 10 | 1 | 0.9667 |  | 1217 | 0.501 | 0.708 |
| 64 | 32 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 1217 | 0.486 | 0.703 |
| 64 | 8 | 0.1 | 2 | 10 | 1 | 0.9667 |  | 1217 | 0.527 | 0.702 |
| 64 | 32 | 0.25 | 2 | 10 | 0.5 | 0.9667 | `gradient_clip = 0.7` | 1217 | 0.491 | 0.702 |
| 64 | 32 | 0.25 | 1 | 3 | 1 | 0.99 |  | 4057 | 0.454 | 0.691 |
| 64 | 32 | 0.25 | 1 | 10 | 0.5 | 0 |  | 1217 | 0.482 | 0.684 |
| 16 | 32 | 0.25 | 1 | 10 | 0.5 | 0 |  | 1867 | 0.483 | 0.674 |
| 64 | 16 | 1 | 2 | 10 | 0.25 | 0.9667 |  | 1217 | 0.440 | 0.674 |
| 64 | 8 | 0.25 | 4 | 20 | 0.25 | 0.9333 |  | 381 | 0.526 | 0.666 |
| 160 | 32 | 0.25 | 1 | 10 | 0.5 | 0 |  | 826 | 0.417 | 0.659 |
| 64 | 32 | 0.25 | 2 | 10 | 0.5 | 0.9667 | `weight_decay = 0.001` | 1217 | 0.475 | 0.651 |
| 64 | 32 | 0.25 | 3 | 30 | 1 | 0.9 |  | 199 | 0.389 | 0.617 |
| 32 | 16 | 0.5 | 3 | 10 | 0.25 | 0.9667 |  | 1527 | 0.262 | 0.536 |
| 64 | 8 | 0.25 | 4 | 10 | 0.25 | 0.9667 |  | 1217 | 0.159 | 0.141 |

### Asynchronous, return on the next pass (5 trials)

| Samples | Batch | Local rate | Server rate | K | Exponent | Average | Other | Steps | 6 h | Score |
|---|---|---|---|---|---|---|---|---|---|---|
| 128 | 4 | 0.25 | 0.2 | 1 | 0.5 | 0.9967 |  | 3838 | 0.399 | 0.617 |
| 128 | 8 | 0.25 | 0.3 | 1 | 0.5 | 0.9967 |  | 3838 | 0.384 | 0.609 |
| 128 | 32 | 0.25 | 0.3 | 1 | 0.5 | 0.9967 |  | 3838 | 0.350 | 0.512 |
| 128 | 32 | 0.05 | 1 | 1 | 0.5 | 0.9967 |  | 3838 | 0.339 | 0.335 |
| 128 | 32 | 0.25 | 1 | 1 | 0.5 | 0.9967 |  | 3838 | 0.334 | 0.289 |

### FedBuff, return on the next pass (23 trials)

| Samples | Batch | Local rate | Server rate | K | Exponent | Average | Other | Steps | 6 h | Score |
|---|---|---|---|---|---|---|---|---|---|---|
| 128 | 4 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.369 | 0.610 |
| 128 | 8 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.369 | 0.602 |
| 64 | 8 | 0.25 | 0.7 | 5 | 0.5 | 0.9833 |  | 767 | 0.394 | 0.586 |
| 128 | 8 | 0.5 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.339 | 0.573 |
| 512 | 8 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.386 | 0.568 |
| 128 | 8 | 0.25 | 0.6 | 10 | 0.25 | 0.9667 |  | 383 | 0.354 | 0.557 |
| 128 | 8 | 0.1 | 1 | 20 | 0.5 | 0.9333 |  | 190 | 0.347 | 0.541 |
| 128 | 8 | 0.25 | 1.5 | 10 | 0.5 | 0.9667 |  | 383 | 0.378 | 0.529 |
| 128 | 32 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.335 | 0.517 |
| 128 | 32 | 0.25 | 3 | 40 | 0.5 | 0.9 |  | 93 | 0.270 | 0.480 |
| 128 | 32 | 0.25 | 1 | 40 | 0.5 | 0.9 |  | 93 | 0.271 | 0.464 |
| 512 | 32 | 0.1 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.297 | 0.461 |
| 128 | 32 | 0.25 | 0.3 | 10 | 0.5 | 0.9667 |  | 383 | 0.255 | 0.440 |
| 128 | 32 | 0.05 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.252 | 0.433 |
| 32 | 32 | 0.25 | 1 | 10 | 0.5 | 0.9667 |  | 383 | 0.324 | 0.432 |
| 128 | 32 | 0.25 | 1 | 10 | 0.5 | 0 |  | 383 | 0.364 | 0.423 |
| 128 | 32 | 0.25 | 1 | 40 | 0.5 | 0.9 | `server_momentum = 0.5` | 93 | 0.258 | 0.422 |
| 128 | 32 | 0.05 | 3 | 40 | 0.5 | 0.9 |  | 93 | 0.225 | 0.405 |
| 128 | 32 | 0.25 | 1 | 10 | 0.5 | 0.9667 | `sampler = "uniform"` | 383 | 0.316 | 0.398 |
| 128 | 32 | 0.25 | 1 | 10 | 0.5 | 0.9667 | `logit_adjustment = false` | 383 | 0.230 | 0.391 |
| 128 | 32 | 0.05 | 3 | 10 | 0.5 | 0.9667 |  | 383 | 0.289 | 0.333 |
| 256 | 8 | 0.25 | 0.4 | 10 | 0 | 0.9667 |  | 383 | 0.334 | 0.326 |
| 128 | 32 | 0.25 | 3 | 100 | 0.5 | 0.9 |  | 32 | 0.246 | 0.277 |
