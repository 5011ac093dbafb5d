# A grid report was green although every run lost tiles

## Symptom
The independent test of a researcher's workflow found it. The badge read "Check passed on 2 of 2 runs" over two
`incomplete` verdicts.

## Cause
The badge read only `status`, and its caveat was keyed by a status that does not exist.

## Fix
Both read `verdict`.

## Cost
None.

## Test
`test_report_accepts_an_axis_of_tables_and_counts_incomplete_runs` in `tests/experiments/test_grid_results.py`.
