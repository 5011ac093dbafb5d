# Open: a leader stays in a group whose only downlink follows the horizon

**Found by** the independent review of the planner's fixes. Release 0.3.0 has it too.

**Symptom.** In the contact table of [an earlier bug](bug-leader-stays-without-downlink.md), one more ground contact, after
`training.horizon_s`, keeps the leader in the group without a station. The job exits 3. Without that row it reaches the target.

**Cause.** `find_last_departures_s` reads the whole table and ignores the horizon.

**Not fixed.** Starting its backward search at the horizon was considered and not built. It would change schedules without a budget, and make the
path depend on a limit that `resume` can extend. If no group had a downlink before the horizon, no path would make progress.

**Test.** `tests/known_issues/test_leader_path.py`, an expected failure.

**The same mistake elsewhere.** `can_downlink_update` counts passes after the horizon too. One such long pass makes `auto` choose the
ground, which then commits no round. It is open for the same reason, and has an expected failure in that file.
