# An extension was ignored after a stop during the results

## Symptom
The independent test of the operator's commands and the one of the disks (`extension_ignored_after_interrupt`) stopped a run
between its `Finish` entry and its summary. `resume --set training.horizon_s` then stored the new horizon, and trained nothing.

## Cause
The log was reopened only if `summary.json` existed.

## Fix
It is also reopened whenever the stopping settings differ from those in `run.json`, which [changes
last](extension-interrupted-settings.md).

## Cost
None.

## Test
`test_extension_is_completed_or_absent_after_any_stop` in `tests/end_to_end/process_faults/test_stop_points.py`.
