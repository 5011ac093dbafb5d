# An extension counted an open epoch twice against the budget

**Found by** reading, and then reproduced. A run was stopped in its second epoch, ended with `resume --finish`, and extended with a budget of 7.88 Wh.
It stopped one round early, and stated that 6.79 Wh were spent, although `energy_wh` was 5.08.

**Cause.** The `Continuation` states all debits in the history as spent. The commit of the ground's open epoch then charged that epoch again.

**Fix.** `Continuation.debited_wh` omits that epoch (`runs/stopped_log.py`). An open epoch in orbit is covered by its lease's reservation, which the replay already subtracts.

**No bug.** The summary of `--finish` omits the open epoch. It starts at `mission_time_s`, where `energy_wh` ends by its definition.

**Cost.** Under a budget, reopening reads the log once more. A stored `Continuation` keeps its value.

**Test.** `test_extension_after_finish_counts_the_debits_of_an_open_epoch_once` in `tests/runs/test_energy_budget.py`.
