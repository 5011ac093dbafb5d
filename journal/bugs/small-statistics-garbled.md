# Quantization garbled small custom statistics

**Found by** the independent test of the clients.

**Symptom.** The statistic (30, 10, 8, 2) arrived as (33, 33, -30, 33) in the first round. At 1,000 times that size it was wrong in every round.

**Cause.** A range starts at 1 and ends at 16,384. The excess enters a count sketch with one bucket per 128 elements, which is unbiased but noisy.

**Fix.** With `Recipe.has_exact_overflow`, a statistic of up to 256 elements has a bucket for each. Stored recipes lack the field, so their updates still decode.
A larger statistic keeps the sketch, since exact buckets would exceed its unquantized size.

**Cost.** Up to 8 charged bytes per element, for custom algorithms with statistics.

**Test.** `test_a_small_quantized_statistic_is_accurate_in_every_round` in `tests/training/algorithms/test_user_algorithms.py`.
