# Exact updates clipped statistics to 1,024

## Symptom
The independent test of the clients found it. Every satellite sent 5,000, and the server received 1,024.

## Cause
`FixedPointCodec` clipped all values to the bound that suits 2^29 samples.

## Fix
Statistics are not clipped. Their bound is 2^37 over the round's planned samples. Beyond it, a user's algorithm exits 2
with the statistic's name, and a built-in one has diverged. A second word per value was rejected, because it would
double the traffic of statistics.

## Cost
None.

## Test
`test_a_large_exact_statistic_is_averaged_or_refused` in `tests/training/algorithms/test_user_algorithms.py`.
