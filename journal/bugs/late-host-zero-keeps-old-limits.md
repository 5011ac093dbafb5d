# A late host 0 published a job under its old budget

**Found by** the independent test of the operator's tools. Hosts 1 and 2 raised the budget from 12 to 20 Wh and finished. Host 0
returned with a plain `resume`, and wrote the results with 12 Wh in `scenario.toml`. `check` reported `budget-exceeded`, and
`resume` with the right `--set` changed nothing.

**Cause.** Hosts compare their limits when they connect, and a late host 0 meets nobody. It read the limits of the log's `Finish`
only if its own had changed.

**Fix.** If that `Finish` has other limits than `run.json`, host 0 must repeat them or reopen the job. Otherwise it exits 2, names
the values and changes nothing. Limits that reopen the job are also validated against those of the `Finish`, as for an empty host 0.

**Rejected.** Adopting the log's limits would make a launcher run under settings other than those on its command line.

**Cost.** One more read of the log's last entry when host 0 starts again. After a change of limits, its original `launch` command
no longer writes the results.

**Test.** `test_late_host_zero_reopens_only_a_job_that_finished_under_other_limits` in `tests/end_to_end/host_resume/test_log_identity.py`.
