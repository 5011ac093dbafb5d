# Open: a leader stays in a group whose only downlink follows the horizon

**Found by** the independent review of the planner's fixes. Release 0.3.0 has it too.

**Symptom.** In the contact table of [an earlier bug](leader-stays-without-downlink.md), one more ground contact, after
`training.horizon_s`, kept the leader in the group without a station. One such long pass also made `auto` choose the
ground, which then committed no round. Both jobs exited 3, and reached their target without that row.

**Cause.** `find_last_departures_s` and `can_downlink_update` read the whole table.

**Partial fix.** `can_downlink_update` ignores contacts that start after the horizon, unless no downlink starts before it. So `auto` no longer chooses the ground.

**Failed attempt.** `find_last_departures_s` ignored those contacts too, except for the satellites with the last route before the horizon. Of 250 generated
tables, seven more reached their target, and none newly missed it. But the independent test of the planner's fixes showed that the lease then went to whichever group
had the last pass. A job of 111 s missed a horizon of 200 s. In another, an isolated satellite led, and kept the lease after `resume` had extended the horizon.
The change was undone, and those jobs take 111 s and 360 s again.

**Rejected.** Ending all routes at the horizon: no path would progress if no group had a downlink before it. Applying the bound only to groups that a link
joins at some time: the leader would still be stranded once that link ends.

**Tests.** `tests/known_issues/test_leader_path.py` has the expected failure. `tests/planning/leadership/test_leader_selection.py` tests the partial fix and the isolated satellite.
