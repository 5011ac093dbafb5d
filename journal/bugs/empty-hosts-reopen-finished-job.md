# A refused launch in empty directories appended to a finished job's log

**Found by** the independent test of the operator's tools. The job's later `resume` ended as `incomplete`, because the history of two terms was missing.

**Cause.** An empty host 0 reopened the log before the election found that all hosts were empty.

**Fix.** It first waits until another host has published its gauges, which only a host with the job's files does (`runs/reopening.py`).

**Rejected.** Letting `check` excuse such terms would weaken it.

**Cost.** That refusal now takes `cluster.stall_timeout_s`, and the other hosts exit 3.

**Test.** `test_empty_hosts_do_not_reopen_a_finished_job` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
