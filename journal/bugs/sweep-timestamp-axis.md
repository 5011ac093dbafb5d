# `sweep` crashed on pandas Timestamps

## Symptom
The independent test of the clients found it. An axis from `pandas.date_range` raised `AttributeError`.

## Cause
The label kept the caller's object, which the manifest could not encode.

## Fix
The label is the equal `datetime`.

## Failed attempts
None.

## Cost
None.

## Test
`test_timestamp_axis_gives_the_runs_of_a_datetime_axis` in `tests/experiments/test_grid_cache.py`.
