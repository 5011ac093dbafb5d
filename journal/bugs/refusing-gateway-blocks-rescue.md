# A failed gateway or station kept every other group idle

**Found by** writing [the rule for refused probes](refused-probe-blocks-rescue.md) into `benchmarks/lease_model`. Each counterexample then stalled a simulated job of four satellites, from 18 s until its horizon.

| Lasting fault | Cause |
|---|---|
| The only gateway of the leader's group crashes, or its station fails. | The planner did not know that, and named the leader's neighbor. The ground refused that choice, since a probe could have gone the same way, and asked again for ever. |
| The leader and then its rescuer are their groups' only gateways, and both crash. | Only the first refusal could lead to a rescuer. |

**Options.** Hiding the leader's whole group from the planner needs its members, which takes one route request for each satellite. The ground already knows who has refused a probe, and a group that has another gateway should stay a candidate.

**A wrong first rule** forgot the refusals once any probe was accepted, and kept the unreached leaders in a list of their own. The model found a cycle with two crashes: the ground alternated between a recovered gateway without a role and one crashed rescuer.

**Fix.** The search for a rescuer leaves out the satellites that have refused a probe since a leader was last heard. A refusal leads to a rescuer in any group without a silent leader.
If there is none, the probes rotate among the silent leaders, since one of their groups may be reachable again. A refusal still never ends the lease. The three jobs deliver versions again from 73 s, 73 s and 84 s.

**Cost.** One list in the ground's state, and a search of the planner for each refused probe, now also after the first rescuer. During an outage of all stations, each group of a split fleet may be sent one Grant.

**Tests.** `tests/protocol/orbit/test_refused_probes.py`, and the model `probes`, which has no violation in 26,625 states with three satellites and two crashes.
