# A job with a fixed duration restored no tile while a satellite led

**Found by** 90 random jobs with disk faults. None that a satellite led restored a tile, and they exited 4.

**Cause.** Only the ground's plans can uplink tiles. A job with a target does so after the target. A job with a fixed duration ends under its lease.

**Tried first.** The leader returned its lease in the last tenth of the horizon. That changed nothing in three jobs of 200 to 1,500 s, which had slow uplinks. A longer final phase would cost
accuracy, which is the job's result, for tiles that can no longer improve it.

**Fix.** The leader returns its lease when it knows of missing tiles, and the next lease restores them, as `RestorationPlanner.add_to_lease` already did. It does so only if
its group reaches a station and the owner now, and if the uplink takes at most a tenth of the mission time so far. It does not return a lease twice for the same number of missing tiles,
so a satellite that cannot be restored ends no further lease.

With uplinks of 100 Mbit/s, 18 of 20 random jobs then ended without a missing tile. Two jobs of 200 and 600 s with one wiped disk kept their number of rounds, and their test
accuracies were 0.391 and 0.641 instead of 0.400 and 0.654, on one seed. A third, in a split mesh, was unchanged and restored nothing.

**Limit.** A restoration that is not brief, or whose satellite the leader's group never reaches together with a station, is still omitted. The job then exits 4.

**Test.** `test_leader_of_a_fixed_duration_returns_its_lease_for_a_brief_restoration` in `tests/protocol/orbit/test_restoration.py`.
