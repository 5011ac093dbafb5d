# A filter on the leading coordinator's port stalled the rounds

**Found by** the fix of [the satellites' ports](filtered-satellite-port-stalls-rounds.md). With three network namespaces and that port dropped,
15 rounds committed in 150 s, with healthy satellites marked as silent.

**Cause.** The port had no probe, because a standby's filtered port must not exclude its working host.

**Fix** (`runtime/hosts/heartbeats.py`). Every coordinator's port is probed, but only that of the last `BeginEpoch` counts. The leader's host is then cut off, a standby
takes over, and the host rejoins. The same job committed all 26 rounds in 68 s.

**Cost.** One idle connection for each remote coordinator.

**Test.** `test_heartbeats_fill_a_segment_and_need_each_satellite_port` in `tests/runtime/hosts/test_path_faults.py`.

## Regression: with every coordinator's port filtered, leaders rotated

**Found by** the independent test of the hosts' fixes: 25 terms, 1 round and the outcome `horizon`.

**Cause.** A standby acquired the term although its own port was filtered, and committed failed epochs until it was cut off too.

**Fix** (`runtime/hosts/takeover.py`). Each status lists the hosts whose coordinators it cannot reach. A standby does not count such a host for its majority
when the leader is impaired. The same job now has 1 term and exits 3 with the hosts' names. Failure-free runs pay nothing.

**Rejected.** Cutting off all peers whose ports are filtered would also stop a job in which one host's port is open.

**Test.** `test_standby_with_a_filtered_port_does_not_replace_the_leader` in the same file.
