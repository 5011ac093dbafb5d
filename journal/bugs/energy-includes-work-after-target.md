# `energy_wh` included work that started after the target

**Found by** the independent test of the core. A fault-free job of four rounds in orbit stated 4.046 Wh, but had begun only 3.314 Wh of
loads by its mission time. Comparisons of energy favoured a leader on the ground by up to one epoch.

**Cause.** A surplus epoch counted in full if it began before the mission time. `check` had the same rule.

**Fix.** An epoch outside the result counts with the share of its planned energy whose actions start before that time (`results/log_summary.py`).
That equals the debits unless a satellite refuses an action. `check` keeps the old rule for summaries before format version 5.

**Rejected.** Summing the history's debits would omit the plans of silent satellites, which are charged.

**Cost.** `energy_wh` and `transfer_energy_wh` of runs in orbit are not comparable with earlier ones.

**Test.** `tests/results/test_summary_energy.py`.
