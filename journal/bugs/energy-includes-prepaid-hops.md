# `energy_wh` included transfers that were debited in advance and ran after the target

**Found by** the independent test of the core, without a fault. Six of twelve satellites left ground reach with tiles to move. The summary stated 108.3 Wh
for a target at 58.8 s, but loads of only 64.7 Wh had begun by then. `min_reserve_margin_wh` was 0.007 instead of 9.78. That biased comparisons against policies that move tiles.

**Cause.** An epoch is charged for all hops of its transfers, also those that follow it, and the log's levels exclude that energy at once.
[The fix for surplus epochs](energy-includes-work-after-target.md) cut only the epochs outside the result. `check` had the same rule.

**Fix** (`results/log_summary.py`). The part of those hops after `mission_time_s` moves to `energy_after_target_wh`, and each row of `rounds.csv` is cut at its own time.
From the first such epoch on, battery levels follow from the debits, as after a lease. The budget still counts every debit.

**Rejected.** Counting a started hop in full, as in a surplus epoch: one hop of a long transfer can last longer than the whole job.

**Regression.** The first version also changed the condition of a run's reason, which then blamed a leading satellite under a leader on the ground. The independent test of the fixes found that, and it is fixed.

**Cost.** Format version 7, because `check` must keep the old rule for runs that finished earlier. Such a run's summary reads the history's debits once more.

**Test.** `tests/results/test_summary_energy.py`.
