# `missed_update_count` omitted the satellites behind a failed relay

**Found by** the independent test of the core. With four satellites behind a crashed one, 25 rounds lacked 125 updates, and the summary said 25.
A crashed relay without tiles counted once per round.

**Cause.** The count began with the suspects. A satellite behind a suspect is silent but no suspect, and no plan lets it train.

**Fix.** It also counts the satellites that are silent before and after the epoch, but none that began without tiles and holds none
(`results/epoch_costs.py`). `check` has the same rule.

**Cost.** For a summary of format 5 or earlier, `check` accepts the result of either rule.

**Test.** `test_missed_updates_are_those_of_the_satellites_behind_a_failed_relay` in `tests/results/test_fault_costs.py`.
