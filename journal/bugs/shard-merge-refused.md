# The documented merge of shards was refused

## Symptom
The independent test of a researcher's workflow found it. A new directory with the shards' `runs/` was "not empty".

## Cause
Only a manifest identified a grid's directory, and the manual does not tell users to copy it.

## Fix
A directory also counts as a grid's if it holds only `runs/`, and that holds only run ids. A project whose `runs/` has
ordinary runs is still refused.

## Cost
None.

## Test
`test_runs_of_shards_merge_in_a_new_directory` in `tests/experiments/test_grid_results.py`.
