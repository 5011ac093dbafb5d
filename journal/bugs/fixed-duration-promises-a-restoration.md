# A job with a fixed duration promised that `resume` restores its tiles

## Symptom
After a disk fault, a job with `training.objective = "accuracy"` exited 4 and said that `resume` restores the missing tiles.
`resume` changed nothing, and repeated the advice.

## Cause
A job restores tiles after its target, and only up to the horizon. Such a job has no target, and succeeds at the horizon.

## Fix
`run` and `resume` say that nothing is restored after the horizon. `check` limits its advice to runs that have reached a target.

The policy `downlink` has since learned to [restore tiles while it trains](ground-training-restores-no-tiles.md).

## Test
`test_job_with_a_fixed_duration_does_not_promise_a_restoration_by_resume` in `tests/runs/test_ground_runs.py`.
