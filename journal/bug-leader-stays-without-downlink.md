# Open: a leader stays in a group that never reaches a station again

**Found by** a fault-free run while another bug was reproduced. Two groups of three met until 400 s, and only the second had a later
ground contact. The leader stayed in the first. Of its 143 rounds, 17 were delivered. Release 0.3.0 does the same.

**Cause.** If no path reaches the target within the timeline, `search_leader_path` ranks the paths by their progress alone. Only
finished paths are charged the wait for a downlink.

**Not fixed.** Excluding the satellites without a later downlink was considered and not built. It would also drive the leader out of a
good group whose last pass is hours away, at the last contact with a poor one, although the prediction may be wrong. The search
would have to rank paths by the progress that they deliver. Only contact tables have groups that never see a station again.

**Test.** `tests/known_issues/test_leader_path.py`, an expected failure.
