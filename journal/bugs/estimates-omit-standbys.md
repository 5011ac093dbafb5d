# The memory estimate omitted the leading satellite and its standbys

## Symptom
The [measurement of ResNet-18](../large-model-rounds.md) used 17.9 GiB against an estimate of 13.2. With 40 satellites and
`shampoo`, a module of that size used 8,028 MiB. The estimates were 0.46 of that, and 0.96 of the disk's peak.

## Cause
The estimate counted one server. Under a leader in orbit, three satellites hold the server's state too, and never trim
their heap. Parcels with that state are also stored on the way to a standby.

## Fix
Unless `training.aggregator = "ground"`, memory has three more servers with five copies of the state each, and disk two
more states. The five was fitted to the run above, for which the ratios compute to 1.08 and 1.39. In a second run, with 24
satellites and `fedavgm`, they were measured as 1.26 and 1.76. The job of 600 satellites was not repeated.

## Cost
With `auto`, the estimate for ResNet-18 is about 5 GiB too high if the ground leads, so `run` can refuse a job that would fit.

## Test
`test_estimates_count_the_states_of_a_leading_satellite_and_its_standbys` in `tests/jobs/preview/test_resources.py`.
