# Host 0 wrote the results under a budget that the other hosts had raised

**Found by** the independent test of the fixes, in two forms: host 0 was paused while the others finished, or it ran `resume --finish`
after they had continued. `check` then reported `budget-exceeded` for a correct run, and no command repaired it.

**Cause.** Host 0 compared its limits with the log's only at its start, and only with those of a `Finish`.

**Fix.** It compares them again before it writes the summary. `--finish` uses the limits of the newest term. A difference exits 2 and
names the `--set` options (`runs/reopening.py`).

**Regression.** The new comparison refused an empty host 0 that extended a job after `--finish`, whose `Finish` has no limits. That host now
reopens the job by the limits of the newest term (`test_empty_host_zero_extends_a_job_that_was_finished_early`).

**Cost.** Up to two reads of etcd at the end.

**Tests.** `test_finish_needs_the_limits_under_which_the_others_continued` and
`test_paused_host_zero_needs_the_limits_under_which_the_others_finished` in `tests/end_to_end/host_resume/test_host_consent.py`.
