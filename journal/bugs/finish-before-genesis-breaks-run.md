# `resume --finish` before the first log entry made the run unusable

**Found by** the independent test of the fixes. The run was interrupted during its start. `resume --finish` exited 2, but had
appended a `Finish` at index 0. `resume` and `check` failed from then on.

**Cause.** `finish_job` relied on `read_summary` to refuse an empty log. Since another fix, that returns a placeholder instead.

**Fix.** `finish_job` itself refuses an empty log, before it writes anything. **Cost.** One more query of the log.

**Test.** `tests/end_to_end/process_faults/test_stop_points.py::test_finish_before_the_genesis_is_refused_and_changes_nothing`.
