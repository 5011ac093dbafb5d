# `energy_wh` omitted a step that a standby took twice

**Found by** the fault check, in the case `orbit_standbys_disks`. `check` gave `summary-mismatch`: 237.3949 Wh instead of 237.3959 Wh.

**Cause.** A standby whose disk had failed took two steps again, 14 s later, and debited them again. The summary kept only the last debit of each key.
The first suspect, the new [division of a surplus epoch](energy-includes-work-after-target.md), was innocent.

**Fix** (`results/fault_history.py`). Different loads under one key add up, as they already did in the checker. It costs nothing.

**Test.** `tests/runs/test_repeated_debits.py`. The summary of the failed run now agrees with `check`.
