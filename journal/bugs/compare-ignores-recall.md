# `compare` gave identical runs a ratio of 1.33

## Symptom
The independent test of the clients found it, with `training.target_class_recall` and a variant with a lower target
accuracy. It was a regression of [the fix of mixed targets](compare-ratio-mixed-targets.md).

## Cause
A run's time to its own target required the recall. A time that was read from `rounds.csv` did not.

## Fix
A version in `rounds.csv` counts only if it also meets the run's `target_class_recall`.

## Cost
With a recall target, the rows of `--accuracies` below the target can have later times than in 0.3.0.

## Test
`test_time_from_the_curve_needs_the_target_class_recall` in `tests/experiments/test_compare.py`.
