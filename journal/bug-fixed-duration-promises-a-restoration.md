# A job with a fixed duration promised that `resume` restores its tiles

## Symptom
After a disk fault, a job with `training.objective = "accuracy"` exited 4 and said that `resume` restores the missing tiles.
`resume` changed nothing, and repeated the advice.

## Cause
A job restores tiles after its target, and only up to the horizon. Such a job has no target, and succeeds at the horizon.

## Fix
`run` and `resume` say that nothing is restored after the horizon. `check` limits its advice to runs that have reached a target.

## Still open
The policy `downlink` restores during training only a class without an intact tile, so with a fixed duration its lost tiles stay
missing, also under a later horizon (`tests/known_issues/test_fixed_duration.py`). Its planner would have to add uplinks to the plans of the downlinks.

## Test
`test_job_with_a_fixed_duration_does_not_promise_a_restoration_by_resume` in `tests/runs/test_ground_runs.py`.
