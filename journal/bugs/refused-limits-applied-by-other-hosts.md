# The other hosts applied a budget or a horizon that host 0 refused

**Found by** the independent test of the operator's tools. With standbys, `resume --set` on a stopped job was refused by host 0
alone. The other two formed a majority, and ended the job under a budget of 0.5 Wh, or took a satellite of host 0 below its reserve.

**Cause.** Only host 0 has every host's debits, but the others waited for it only if the log had finished.

**Fix** (`runs/reopening.py`). Host 0 writes the limits that it has validated to etcd, and withdraws them if the hosts refuse each other.
Another host waits for them before it changes anything, if its budget is lower, or its horizon later and a satellite may lead.
Under a leader on the ground the log has every debit, so each host reaches host 0's answer on a horizon itself.

**Rejected.** Validating the budget on every host: one that arrives after the job has continued would refuse a valid budget.

**Cost.** Those changes need host 0. After its refusal the others exit 3 only after `cluster.stall_timeout_s`.

**Tests.** The first two in `tests/end_to_end/host_resume/test_host_consent.py`.
