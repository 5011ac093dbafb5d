# `report` crashed on a sweep over a table-valued key

## Symptom
The independent test of a researcher's workflow found it. It raised `TypeError: unhashable type: 'dict'`.

## Cause
The report puts labels into sets, and converted only lists.

## Fix
A table-valued label becomes the text that `results.csv` has.

## Cost
None.

## Test
`test_report_accepts_an_axis_of_tables_and_counts_incomplete_runs` in `tests/experiments/test_grid_results.py`.
