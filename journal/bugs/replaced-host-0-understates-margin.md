# After host 0 is replaced, `min_reserve_margin_wh` is about 0

**Found by** the independent test of the operator's tools. Under a leader in orbit it was 0.03 Wh, and 14.78 Wh without the replacement.
One run with a temporarily empty host had -0.097 Wh, although no satellite was below its reserve. `check` says `incomplete`.

**Cause.** A satellite without a gauge assumes that it has no spare energy, and the log takes that level. Its debits were lost with
host 0's history, so `results/batteries.py` uses the log's level as a lower bound.

**Fix** (`results/batteries.py`, `checker/energy/batteries.py`). A second replay charges every planned load for which the history has no debit, and those of
`replicated-debits.jsonl`. The log's level counts only where it is above that replay's. The checker shares the list of loads, and integrates them itself.

**Left.** The value is still an estimate: the log does not say what a silent satellite debited, and bundles from before the replication are missing.
A run without replicated debits keeps the log's level. `tests/known_issues/test_host_limits.py` has the expected failure.

**Cost.** With missing debits, the summary and the tables each read the log once more.

**Rejected.** Continuing the replay from the log's last level before the replacement. That estimate charges plans that were never debited,
so a job with little energy would get a falsely negative margin.

**Test.** `test_reserve_margin_is_not_zero_after_host_zero_is_replaced` in `tests/cluster/test_debit_replication.py` compares it with the lost history.
