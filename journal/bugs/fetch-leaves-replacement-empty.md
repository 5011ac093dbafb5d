# The `resume` that fetched a model did not restore a replaced host 0

**Found by** the independent test of the operator's tools, as a lead. Host 0 was lost just after the job had reached its target.
`resume` on all hosts fetched the model, and ended with that host's 1,500 tiles missing. A second `resume` restored them.

**Cause.** [That fetch](host-0-lost-while-writing-results.md) never polled the satellites, so that it would not
[change a finished run](model-fetch-changes-finished-run.md).

**Fix.** It polls if the job has reached its target and no satellite of host 0 has a journal (`runs/run.py`).

**Cost.** The restoration's epochs, which do not count towards the target.

**Test.** `test_resume_fetches_the_result_for_a_host_zero_that_was_lost_at_the_end` in `tests/end_to_end/host_resume/test_log_identity.py`.
