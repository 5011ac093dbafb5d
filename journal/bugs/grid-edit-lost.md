# An edit of `results.csv` was lost if it was saved while the grid ran

## Symptom
The independent test of a researcher's workflow found it. A column of notes that was added during a sweep was in no file
afterwards.

## Cause
The grid looked for edits before its runs, and replaced the tables hours later.

## Fix
It looks again immediately before it writes. The same mistake replaced an edited `rounds.csv`, `transfers.csv` or model
of a cell when `--keep-runs` repeated it. Those now move to `previous-N-NAME`, as under `resume`.

## Cost
None.

## Test
`test_edits_during_a_grid_and_before_keep_runs_are_kept` in `tests/experiments/test_grid_results.py`.
