# A finished host took a later job of the same name for its own

**Found by** the independent test of the operator's tools. Repeating `launch` in the finished directory exited 1 with a false violation of P2.

**Cause.** Any open log of that name counted as the reopened job.

**Fix.** The log must have this job's id and a `Continuation` (`runs/late_host.py`). A host whose summary came from its own
`resume --finish` has seen no end, so it records the random id of the log's first leader, and joins only that log.

**Failed attempt.** Such a host first joined any open log, which left the bug after `--finish`.

**Rejected.** Comparing that id on every host would be exact, but host 0 may archive the log before another host can read it.

**Left.** A later repetition that has itself been reopened is still mistaken for the job.

**Cost.** One more read of the log when a finished host finds it open.

**Tests.** `test_finished_host_ignores_a_later_job_of_the_same_name` and `test_launch_joins_an_open_job_after_its_own_finish` in
`tests/end_to_end/host_resume/test_log_identity.py`.
