# In grids, a variant silently overrode `--set`

## Symptom
The independent test of a researcher's workflow found it. With `--set data.tile_bytes=27e6`, all runs used their
variant's 1e4.

## Cause
The overrides were applied when the scenario was loaded, and the grid applied its variants afterwards.

## Fix
The grid commands, and the API's `load_scenario` and `apply_overrides`, remove each overridden key from the scenario's
variants. The API had the same bug, and has no list of overrides when a grid starts, so the scenario must carry the
precedence.

## Other options
Removing the keys in the loader would cover all callers, but `init --set` would then write a file whose variants lack
them.

## Cost
None.

## Test
`test_override_prevails_over_the_variants_of_a_grid` in `tests/experiments/test_grid_results.py`.
