# A sweep's report ranked times to different targets

## Symptom
The independent test of the clients found it. Of two variants with the targets 0.3 and 0.75, the report named the first as the winner.

## Cause
`list_findings` ranked all settings of a sweep without comparing their targets.

## Fix
There is no winner if `target_accuracy` or `target_class_recall` differs.

## Failed attempts
None.

## Cost
None.

## Test
`test_sweep_over_targets_has_no_winner` in `tests/report/test_grid_report.py`.
