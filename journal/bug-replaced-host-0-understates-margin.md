# After host 0 is replaced, `min_reserve_margin_wh` is about 0 (open)

**Found by** the independent test of the operator's tools. Under a leader in orbit it was 0.03 Wh, and 14.78 Wh without the replacement.
One run with a temporarily empty host had -0.097 Wh, although no satellite was below its reserve. `check` says `incomplete`.

**Cause.** A satellite without a gauge assumes that it has no spare energy, and the log takes that level. Its debits were lost with
host 0's history, so `runs/batteries.py` uses the log's level as a lower bound.

**Possible fix, not tried.** Replay the planned loads of the epochs whose debits are lost, with `replicated-debits.jsonl`. The log does not say what a
silent satellite debited, so that is still only a bound, and the checker needs its own version of it.

**Rejected.** Continuing the replay from the log's last level before the replacement. That estimate charges plans that were never debited,
so a job with little energy would get a falsely negative margin.

**Test.** `test_reserve_margin_is_not_zero_after_host_zero_is_replaced` in `tests/known_issues/test_host_limits.py` is an expected failure.
