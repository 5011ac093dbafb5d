# A grid with user code repeated every run if its path had `..` or a link

## Symptom
The independent test of the clients found it. Each command trained the finished runs again, and moved them to `previous-N/`.

## Cause
The record of read files excluded the run's directory as it was given, but the run opens its files under the real path.
The run's own changing files were therefore recorded as inputs.

## Fix
Both the normalized and the real path are excluded, for the run and for the cache.

## Cost
None.

## Test
`test_own_files_do_not_count_under_any_path` in `tests/experiments/test_read_files.py`.
