# A warm start from a run of 0.3.0 was scored on its training images

## Symptom
The independent test of the clients found it. With `data.tile_size = 8`, one round took the validation accuracy from 0.683
to 0.867.

## Cause
Since split-changes-with-tile-size.md, a new run draws the split of the default tiles. Only stored runs kept theirs,
and a model file did not say which split it had.

## Fix
A model with other tiles than the default now records `has_default_split`. If the initial model lacks it and has the
run's tile size and bands, the run sets `data.split_by_tile`. The same case now gives 0.650 after three rounds.

## Other options
A notice alone leaves the accuracy wrong, and a refusal breaks a scenario that 0.3.0 ran correctly. A key in every model
file would change the logged hashes of stored runs.

## Cost
Such a run has another split than a cold start with the same settings, unless that sets `data.split_by_tile` too.
An old model with other tiles than the run's still leaks, as in 0.3.0, and gets only a notice: no key selects its split.
Nothing detects another `data.split_seed`, or images whose pixels the corrected readers changed.

## Test
`tests/training/models/test_initial_split.py`.
