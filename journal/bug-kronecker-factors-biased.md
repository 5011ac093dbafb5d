# The mean of Kronecker factors is biased beyond their range: open

## Symptom
The [design of quantization](update-quantization.md) named this limit. A satellite's factor that exceeds the round's range
is scaled down, and so has less weight in the mean. Factors only precondition: the mean change is unbiased.

## Attempt
A bounded integer cannot hold the excess, so it needs a sketch. The factors were encoded like every other tensor, which is
unbiased. These are the mean rounds of `kfac` in link-free trials on EuroSAT with 16 satellites.

| Case | Seeds | Scaled down | Sketched |
|---|---|---|---|
| `shards`, to 0.80 | 4 | 15.8 | 15.0 |
| `hot_spot`, to 0.80 | 4 | 18.0 | 16.8 |
| Two satellites with 600 samples and 14 with 8, to 0.75 | 4 | 18.3 | 17.8 |
| `hot_spot`, 8 samples each, to 0.75 | 4 | 42.5 | 41.3 |
| `mlp`, to 0.60 | 4 | 11.0 | 10.8 |
| `broadcast_bits = 3`, to 0.75 | 16 | 10.4 | 11.0 |

## Decision
It was not adopted. The first five differences are within the noise of four seeds. Narrow broadcasts, whose rounding the
factors guide, took 6% more rounds, and every update is 2% larger. It would also need a second update format for stored
runs. The earlier guess that sketch noise would spoil the factors was not confirmed at this size; 600 satellites were not tried.

## Test
`test_mean_of_kronecker_factors_beyond_their_range_is_unbiased` in `tests/known_issues/test_planning.py` is expected to fail.
