# A leader's state waited 3,000 s for a detour to a crashed successor

**Found by** the independent test of stalls in split meshes.

**Symptom.** The round before a handover showed that the successor's link was dead. The router avoided that link by a contact at 3,000 s, and twelve satellites idled until then.
In `sparse`, leaders also handed over to the same crashed satellite twice in a row.

**Cause.** The leader accepted any arrival time. Only a relay's detours were bounded. And a satellite that led because the successor was unreachable did not tell the planner so.

**Options.** Refusing to hand over to a suspect would miss rendezvous for nothing, since a leader that has moved on never probes its old suspects. Trying costs one failed hop.

**Fix.** A transfer takes a detour only if that is at most 10 s later than the direct route. If the direct route fails, the satellite that has the state leads, as before, and
its first plan treats the successor as silent. The job ends at 198 s instead of 3,081 s. It costs one more request to the router for a transfer that takes over 10 s.

**Tests.** `tests/protocol/orbit/test_leader_replacement.py`.
