# `orbital.run` returns for a job that cannot start

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** With `training.tiles_per_s = 1e-6`, `orbital.plan` raises `InfeasibleError` as documented, but
`orbital.run` returns a result.

**Cause.** The run reports the planner's error in its summary, and the API returns every summary.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_run_raises_for_a_job_that_cannot_start` in `tests/known_issues/test_api.py`.
