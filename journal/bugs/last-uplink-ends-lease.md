# A leader gave up after the table's last uplink

**Found by** the independent test of the core. With one two-way pass and then only downlinks, the job ended as infeasible after
3 rounds.

**Cause.** `require_ground_contacts` demanded a later contact from a station, also for a leader in orbit.

**Fix.** Only the ground needs an uplink. A leader goes on until its lease expires or no downlink is left.

**Cost.** None.

**Test.** `test_leader_needs_no_further_uplink` in `tests/protocol/orbit/test_failed_leaders.py`.
