# A pass after the horizon misled the choice of the leader

**Found by** the independent review of the planner's fixes. Release 0.3.0 has it too.

**Symptom.** In the contact table of [an earlier bug](bug-leader-stays-without-downlink.md), one more ground contact, after
`training.horizon_s`, kept the leader in the group without a station. One such long pass also made `auto` choose the
ground, which then committed no round. Both jobs exited 3, and reached their target without that row.

**Cause.** `find_last_departures_s` and `can_downlink_update` read the whole table.

**Fix.** Both ignore contacts that start after the horizon, with exceptions for a horizon that `resume` will extend. The satellites with
the last route before the horizon keep their later ones, so a connected mesh plans as before. Without any downlink before the horizon, the whole table counts.

**Rejected.** Ending all routes at the horizon: no path would progress if no group had a downlink before it.

**Cost.** Of 250 generated tables with one to three groups and passes after the horizon, seven more reached their target, and none newly missed it.
One took 501 s instead of 286 s. A pass that starts just before the horizon still counts in full.

**Tests.** `test_leader_leaves_a_group_whose_only_downlink_follows_the_horizon` in `tests/protocol/orbit/test_failed_leaders.py`, and
`tests/planning/test_leader_selection.py`.
