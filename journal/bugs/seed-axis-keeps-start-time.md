# `--vary seed=...` acted as `--fixed-start`

## Symptom
The independent test of the clients found it. Under the same labels, its runs had other times than those of `--seeds`,
and all shared one orbital geometry.

## Cause
Only `--seeds` applied a seed's start time.

## Fix
The axis does too, unless `--fixed-start` is set.

## Cost
A sweep with a seed axis needs `--fixed-start` to repeat its earlier results.

## Test
`test_seed_axis_gives_the_runs_of_the_seed_list` in `tests/experiments/test_grid_results.py`.
