# Long epochs slowed the restoration of satellites with small batteries

**Found by** seed 9310546 of the simulator.

**Symptom.** After the target, 45 of 48 tiles were restored in 2,280 s, and the horizon ended the job. The links worked, and the batteries were full at every commit.

**Cause.** An epoch spends only the energy that is stored at its start, here enough for three to six tiles. The epochs grew to 300 s, because their length followed the uplink time of all
missing tiles and the backoff for silent satellites. The batteries recharged in a fraction of that, and the rest of their income was lost.

**Rejected.** Counting the income during the epoch would need a time for each debit in the router, which only has one budget for each satellite.

**Fix.** If an epoch's transfers end early, it is planned again for their time, but at least 30 s. The shorter plan is taken if it carries nearly as much. An epoch without a transfer still backs off.

**Cost.** Such an epoch is planned twice. `restoration_s` falls.

**Test.** `test_small_battery_is_not_left_idle_by_long_restoration_epochs` in `tests/protocol/ground/test_final_polling.py`.
