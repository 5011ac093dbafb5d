# A leader stayed in a group that never reached a station again

**Found by** a fault-free run while another bug was reproduced. Two groups of three met until 400 s, and only the second had a later
ground contact. The leader stayed in the first. Of its 143 rounds, 17 were delivered. Release 0.3.0 does the same.

**Cause.** If no path reached the target within the timeline, `search_leader_path` ranked the paths by their progress alone. Only
finished paths were charged the wait for a downlink.

**Fix.** `find_last_departures_s` computes from the whole contact table when each satellite last has a route to the ground. A leader
makes no progress after that, so paths are ranked by what they can deliver. Computed orbits have no such time, and do not change.

**Rejected.** Excluding the satellites without a downlink in the timeline would drive the leader out of a good group whose next pass is hours away.

**Cost.** One backward search over the contact table for each planner.

**Tests.** `test_leader_leaves_a_group_that_never_reaches_a_station_again` in `tests/protocol/orbit/test_failed_leaders.py`, and
`test_leader_stays_in_the_faster_group_only_if_that_has_a_later_downlink` in `tests/planning/leadership/test_leader_path.py`.
