# Repeating `resume --set` added mission time

## Symptom
The independent test of the fixes suspected it. Each repetition of `resume --set training.horizon_s=60` on a finished run with a
leader in orbit added about 1 s: 55.1 s, 56.1 s, 57.4 s. The model stayed the same.

## Cause
`resume` reopened the job whenever `--set` named a stopping key, whatever its value. The ground then spent an epoch on granting another lease.

## Fix
`resume` returns the summary if the log's `Finish` states the same limits. A run that was finished with `--finish`, or before
format 4, states none and is reopened as before.

## Test
`test_repeated_extension_changes_nothing` in `tests/runs/test_lifecycle.py`.
