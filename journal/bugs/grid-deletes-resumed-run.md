# A repeated grid deleted a run that `resume` had finished

## Symptom
The independent test of the operator's tools found it. A run of a stopped comparison was resumed to its end. Repeating the comparison deleted its log, its models and an edited table.

## Cause
`execute_cell` took every directory without `result.json` for its own interrupted attempt, and ignored `run.lock`.

## Fix
The cell waits for `run.lock`. A run that has finished, or whose settings `resume` has changed, moves to `previous-N/`. Only an unfinished run under the cell's own settings is deleted.

## Failed attempts
None.

## Cost
A run whose grid was stopped during its check is archived too. An attempt with an unscheduled fault no longer keeps its `summary.json`.

## Test
`test_run_without_a_result_is_archived_if_finished_or_extended` and `test_cell_waits_for_a_running_resume` in `tests/experiments/test_grid_cache.py`.
