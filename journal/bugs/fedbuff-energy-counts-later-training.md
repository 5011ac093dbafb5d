# FedBuff's `energy_wh` included training after the mission time

**Found by** the independent test of the clients. With three slow satellites of eight, a job reported 18.04 Wh where the debits up to its mission time were 0.293 Wh. With equal satellites it was 7% too high.
The error made a baseline look worse, and `check` passed.

**Cause.** A FedBuff training is charged to the epoch in which it begins, and outlasts it. [The earlier fix](running-action-counts-whole.md) cut surplus epochs and long transfers, and assumed that any other action ends within its epoch.

**Fix.** `build_prepaid_loads` lists every action that outlasts its epoch, so the summary and `rounds.csv` cut a training as they cut a hop. The rest is in `energy_after_target_wh`.
The checker derives the same from its own replay. The budget still counts a training whole from its start. No run changes.

**Test.** `test_energy_of_fedbuff_omits_the_training_after_the_target` compares the summary with the satellites' debits, and requires `check` to reject the former value.
