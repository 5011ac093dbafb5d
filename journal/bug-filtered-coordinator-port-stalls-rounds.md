# A filter on the leading coordinator's port stalled the rounds

**Found by** the fix of [the satellites' ports](bug-filtered-satellite-port-stalls-rounds.md). With three network namespaces and that port dropped,
15 rounds committed in 150 s, with healthy satellites marked as silent.

**Cause.** The port had no probe, because a standby's filtered port must not exclude its working host.

**Fix** (`runtime/heartbeats.py`). Every coordinator's port is probed, but only that of the last `BeginEpoch` counts. The leader's host is then cut off, a standby
takes over, and the host rejoins. The same job committed all 26 rounds in 68 s.

**Cost.** One idle connection for each remote coordinator.

**Test.** `test_heartbeats_fill_a_segment_and_need_each_satellite_port` in `tests/runtime/test_path_faults.py`.
