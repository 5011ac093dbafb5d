# `orbital.run` returns for a job that cannot start

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** With `training.tiles_per_s = 1e-6`, `orbital.plan` raises `InfeasibleError` as documented, but
`orbital.run` returns a result.

**Cause.** The run reports the planner's error in its summary, and the API returns every summary.

**Fix.** `orbital.run` raises `InfeasibleError` if the outcome is `infeasible` and no round has committed. A spent energy
budget stays a missed target, as it is in `plan`. The command, the grids and `resume` still return the summary.

**Cost.** A script that read this outcome from the result of `run` must catch the error, and can use `open_run`.

**Test.** `test_run_raises_for_a_job_that_cannot_start` and `test_budget_below_one_round_is_a_missed_target` in
`tests/api/test_functions.py`.
