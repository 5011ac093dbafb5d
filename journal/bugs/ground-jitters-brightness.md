# The ground's color jitter erased classes that differ in brightness

## Symptom
The independent test of the clients found it. On five classes that are 3% apart in brightness, `downlink` diverged with a test accuracy of 0.59. The orbit reached 0.9 in 18 rounds.

## Cause
Once it reused tiles, the ground always scaled their brightness by 5% at random, even if a user's algorithm had `color_jitter = 0` among its defaults. No page said so.

## Options
| Option | Result |
|---|---|
| Remove the jitter | It [gains 1.6 times](../ground-training.md) on EuroSAT. The baseline that competes with training in orbit would be that much weaker. |
| Compare a classifier of band means with and without sampled jitter | It raised the error from 0.58 to 0.61 on EuroSAT, but a mean over classes hides one confused pair, and small samples make it noisy. |
| Compute that error for each pair of classes, from their covariances | Chosen. The worst pair gains 0.031 on EuroSAT (0.030 to 0.038 on eight halves of the validation set) and 0.016 on the synthetic images. The limit is 0.1. |

## Fix
`JobProfile.tolerates_color_jitter` holds the result for the validation tiles, and the forecast counts the jitter's gain only if it applies. An algorithm's own value is kept.
The job above now reaches its target in 18 rounds. EuroSAT keeps the jitter, so no published figure changes. The test takes 0.04 s of CPU there, and a stored profile keeps the jitter.
It sees only band means, so it misses a class that is defined by the brightness of a small part of the tile.

## Test
`test_ground_jitters_only_colors_that_vary_as_much_within_a_class` in `tests/planning/ground/test_downlink_policy.py`.
