# The outage of a leader in orbit was published as `store_and_forward_s`

**Found by** the independent test of the core. After a crash of 300 s, `store_and_forward_s` was 289 s and `recovery_s` 28 s.

**Cause.** All time outside the committed epochs counted as `store_and_forward_s`. The report's cost of the fault omitted it too.

**Fix.** The time before a takeover, a revocation for silence, or a restart after an epoch without reports is `recovery_s`
(`results/log_reader.py`). The report adds it to the fault's cost. A wait for a higher energy limit stays in `store_and_forward_s`.

**Cost.** None. The sum of the parts is unchanged.

**Tests.** `test_outage_of_a_leader_that_returns_counts_as_recovery` in `tests/results/test_fault_costs.py`, and
`test_wait_for_the_revocation_counts_as_recovery` in `tests/checker/summary/test_revocation_summary.py`.
