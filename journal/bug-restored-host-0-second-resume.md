# A restored host 0 that is killed early and resumed alone is `violated` (open)

**Found by** the independent test of the fixes. Host 0 was restored from an older backup. Its first `resume` was killed after
`discard_copy` and before it had a history file. The second was stopped before another host joined. `check` then reported
`contribution-not-trained`, although lost evidence should give `incomplete`. 46d87a2 has the bug too.

**Cause.** The deleted copy of the log was the only record of `copied_prefix` (`_run_cluster` in `runs/run.py`),
so the second start saves the whole log.

**Possible fix, not tried.** An isolated start that finds no copy, but an earlier history with a term, saves no snapshot.
`check` then asks for a `resume`.

**Test.** `test_second_resume_of_a_restored_host_zero_alone_is_no_violation` in `tests/known_issues/test_host_limits.py`
is an expected failure. It deletes `commit-log.sqlite` instead of timing the kill.
