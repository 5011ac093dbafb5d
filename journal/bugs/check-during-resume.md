# `check` reported violations if `resume` started meanwhile

## Symptom
The independent test of the operator's commands paused `check`, resumed the run, and got five kinds of false violation.

## Cause
`check` tested `run.lock` once, and then read the history, the log and the stores at different times.

## Fix
It holds a shared lock until it ends, so `resume` exits 2 meanwhile. `status` and other checks are not affected. `check`
never writes, so in a copy without `run.lock` it refuses its own result if that file has appeared.

## Cost
`resume` must be repeated after the check.

## Test
`test_launcher_cannot_start_during_a_check` and the test after it in `tests/checker/test_verdicts.py`.
