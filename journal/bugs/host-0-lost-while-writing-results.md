# No command got the model to a host 0 that was lost while it wrote the results

**Found by** the independent test of the operator's tools. `launch`, `resume` and `resume --finish` on the replacement all exited 2.

**Cause.** The last leader leaves no model in etcd once host 0 has confirmed it. `resume` reopened a job to fetch models only if host 0 had a summary.

**Fix.** `resume` also reopens a finished job if host 0 has no summary, and lacks the resulting model after it has collected the handovers
(`runs/reopening.py`). The errors name that command.

**Rejected.** Letting a finished host hand over its files again could overwrite the handovers of a later job of the same name.

**Cost.** Such a `resume` on host 0 alone now waits for the other hosts and exits 3 with the job open. It used to exit 2 at once.

**Test.** `test_resume_fetches_the_result_for_a_host_zero_that_was_lost_at_the_end` in `tests/end_to_end/host_resume/test_log_identity.py`.
