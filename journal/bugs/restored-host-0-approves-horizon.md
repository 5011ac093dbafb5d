# A restored host 0 approved a later horizon from its stale gauges

**Found by** the independent test of the operator's tools. After host 0 was restored from a backup, `resume` accepted a horizon that it otherwise refuses. A satellite whose idle load exceeds its income ended 1.73 Wh below its reserve (P4).

**Cause.** [Stale gauges were discarded](stale-gauge-spends-reserve.md) only after the limits had been validated against them.

**Fix.** `runs/run.py` also discards them before the validation, and before another host publishes them. The horizon is then refused until the host has run under the earlier one.

**Cost.** One more read of the log at each restart of one of several hosts, unless the ground leads.

**Test.** `test_restored_host_zero_approves_no_later_horizon` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
