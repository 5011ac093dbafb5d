# A leader was never replaced if only it could accept the probe

**Found by** the independent test of stalls in split meshes.

**Symptom.** The crashed leader was its group's only link to a station. The ground sent 70 probes in 40,000 s, while another group idled under its own station.

**Cause.** A probe counted only once a satellite had accepted it. That excuses a failed station, but also a failed first satellite, and the ground cannot tell the two apart.

**Options.** Counting every refused probe would start rescuers during an outage of all stations, one after another, until the planner found none and the lease ended.

**Fix.** After a refused probe, the ground sends one rescuer, and only to a group that is not connected to the leader. That never ends the lease. The job reaches its target at 169 s.
It costs a search of the planner for each refused probe. The ground's state has the new field `is_refused`.

**Tests.** `tests/protocol/orbit/test_leader_replacement.py`.
