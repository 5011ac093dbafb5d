# `ratios.csv` divided times to two different accuracies

## Symptom
The independent test of a researcher's workflow found it. A variant with the target 0.75 was divided by the reference's
time to 0.6.

## Cause
Each name's time to its own target was paired with the reference's time to the reference's target.

## Fix
Both sides are measured at the row's accuracy. The ratio is empty if the reference has no run to it.

## Cost
None.

## Test
`test_ratio_pairs_only_times_to_the_same_accuracy` in `tests/experiments/test_compare.py`.
