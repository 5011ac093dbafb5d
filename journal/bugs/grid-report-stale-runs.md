# `status` and `report` showed a failed grid as successful

## Symptom
The independent test of a researcher's workflow found it. The repeated command exited 1, but `status` said `reached`,
the badge was green, and no `error.txt` existed.

## Cause
The outdated `result.json` stayed until a new one existed, and both readers trust that file.

## Fix
Outdated runs move to `previous-N/` before the first run starts, so a failed or interrupted repetition leaves no old
result among the current ones.

## Other options
The readers could verify the files and variables themselves. A report would then depend on the environment of whoever
opens it.

## Cost
None.

## Test
`test_failed_repetition_is_failed_in_the_status_and_the_report` in `tests/experiments/test_grid_results.py`.
