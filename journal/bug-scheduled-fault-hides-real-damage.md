# A scheduled disk fault hid its satellite's real damage from `unscheduled_fault_count`

**Found by** the independent test of the operator's tools. A satellite had a `full_disk` fault of 1 s, and really lost its directory later. One seed gave two models, both with a count of 0.

**Cause.** Any disk fault exempted its targets for the whole run.

**Fix.** A fault explains damage only from its injection to the attempt after its discovery and the recovery (`runs/fault_history.py`). `full_disk` explains none.

**Left.** After `corrupt_disk`, bad bytes remain in the store, so further bad bytes of that satellite are not counted.

**Cost.** The summary also scans the `EpochStarted` events.

**Test.** `test_real_damage_counts_after_a_scheduled_fault` in `tests/cluster/test_restored_hosts.py`.
