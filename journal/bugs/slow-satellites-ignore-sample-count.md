# A fixed `samples_per_round` is cut for slow satellites (open)

**Found by** the independent test of the clients. With 32 samples, `min_participation = 1.0`, and three of eight satellites at 5 tiles/s instead of 100, the slow ones trained 1 sample a round. FedAvgM needed 319 rounds instead of the 70 of an even fleet. No setting gives synchronous FedAvg that waits for its stragglers, so its rounds are too short and too many.

**Cause.** `_count_quotas` in `planning/scheduling/round_shape.py` scales each quota by the satellite's speed over the median.

**Why it is open.** No fix was tried. Waiting for the full count would change the baselines on every uneven fleet, so it must come with new benchmarks.

**Test.** `test_slow_satellite_trains_the_fixed_sample_count` in `tests/known_issues/test_experiment_design.py` is expected to fail.
