# `check` reported a false `below-reserve`

**Found by** the independent test of the core.

**Symptom.** A leader waited for a higher energy limit, and sent heartbeats until the horizon. With `energy.eclipse_factor = 0`, `check` said
that this always sunlit satellite fell to 42 Wh, below its reserve of 48 Wh.

**Cause.** The checker cut the sunlit intervals at the last planned hop or log entry, but integrated each battery up to its last debit.

**Fix.** Each satellite's sunlight is cut where its integration ends. The integrated time is the same as before.
`results/batteries.py` and `runs/stopping_limits.py` do not cut the sunlight before their end.

**Cost.** None.

**Test.** `tests/checker/energy/test_bundle_debits.py`.
