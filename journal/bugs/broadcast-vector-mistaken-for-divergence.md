# A broadcast vector with a value above 45,617 ended the run as divergence

## Symptom
The independent test of the clients suspected it. An 8-bit grid holds values up to about 185,000, and 0.3.0 sent them.

## Cause
large-weights-checkpoint.md applied the range of the narrowest grid to a user's vectors, which no checkpoint holds.

## Fix
The broadcast's codec says whether it can encode the vector. The model's weights keep the narrowest range.

## Cost
A value beyond the actual grid is still divergence. Release 0.3.0 clipped it silently.

## Test
`test_a_broadcast_vector_may_use_the_range_of_its_width` in `tests/training/algorithms/test_user_algorithms.py`.
