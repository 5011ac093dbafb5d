# `compare` declared a tie between unequal times

## Symptom
The independent test of a researcher's workflow found it. A name that was 0.4% sooner on every seed tied.

## Cause
An undocumented tolerance of 0.5% matched the two printed decimals.

## Fix
The manual's rule applies without a tolerance, and a ratio that would print as 1.00 gets five decimals.

## Other options
Documenting the tolerance would weaken the promise.

## Cost
None.

## The opposite case
`planned` then "won" against `full` with a ratio of 1.00000, in a job in which neither moved a tile. Times that agree to the printed five decimals on every seed now tie.
With two seeds and 80 test images, equal differences of accuracy gave a 95% interval of zero width. Such a ranking now claims no interval.

## Test
`test_the_winner_needs_fewer_misses_or_a_paired_interval_above_1` in `tests/experiments/test_ranking.py`.
