# A filter on some of a host's satellite ports stalled the rounds

- **Found by:** the independent review of the known issues.
- **Symptom:** with one port in the middle of a host's range dropped, at most one round committed in 25 s.
- **Cause:** only each host's last satellite port was probed.
- **Fix:** every satellite port has a probe. The host is left out, and 31 rounds committed in those 25 s. Many
  probes would turn lost packets into exclusions more often, so a probe now times out after 3 `T` instead of `T`.
- **Rejected:** one probe that rotates over the ports needs over a minute for 200 satellites, and its closed
  connections fill the backlog of a paused satellite.
- **Not reproduced:** a false exclusion on a congested link. With 12% and 25% loss on a host's 20 satellite
  ports, none occurred in 60 s, before or after the change. One run with 12% loss on the launcher's port too had
  one exclusion, probably from late heartbeats. Delay was not tested.
- **Cost:** a host keeps one idle connection per remote satellite, up to `ulimit -Hn`. A filter that appears
  during a run is found after about 12 s instead of 7 s, by the timeouts, and [later in a fleet of thousands](../large-fleet-to-its-end.md#the-changes).
  Coordinators' ports have [their own fix](filtered-coordinator-port-stalls-rounds.md).
- **Test:** `test_heartbeats_fill_a_segment_and_need_each_satellite_port` in `tests/runtime/hosts/test_path_faults.py`.
