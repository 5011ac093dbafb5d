# `open_run` raised while a run started

## Symptom
The independent test of the clients polled a starting run. It got three different errors, one of which called the run
stopped. An unfinished run's summary also lacked three keys, and `epochs` had no columns without an epoch.

## Cause
The summary and the tables needed the log's Genesis.

## Fix
A run whose log [has not begun](check-before-genesis.md) has a summary with all keys, as 0 or None, and empty tables
with all columns.

## Cost
None.

## Test
`test_run_without_an_entry_has_all_keys_and_columns` and `test_unfinished_run_has_all_keys` in
`tests/results/test_run_readers.py`.
