# Ground rates that a contact table replaces still changed results

**Found by** the independent test of the clients.

**Symptom.** With a contact table, deleting `ground.uplink_rate_bps`, which a notice called ineffective, changed `restoration_s` from 1,348 s to 1,727 s.

**Cause.** `RestorationPlanner` sized its epochs by the scenario's rate. The cost model also used `ground.rate_bps` if its timeline had no ground contact.

**Fix.** Both use the median rate of the table's uplinks or downlinks. Both runs now take 1,348 s.

**Cost.** With a table whose rates differ from those keys, restorations and searches between passes can change. Computed contacts are unaffected.

**Test.** `test_contact_table_replaces_the_ground_rates_in_restorations_and_searches` in `tests/planning/search/test_joint_plan.py`.
