# A rescue waited for a distant pass while another group had a station

**Found by** the oracle for progress, in the simulator's seeds 15000198 and 15000348.

**Symptom.** The leader's group lost its only gateway. The planner named a rescuer in the same group, whose next pass was 900 to 2,000 s away. A smaller group with all classes idled under a station meanwhile.

**Cause.** The search for a leader's path compares waiting for the large group with training on the small one until the job's end. It has no move from one group to another through the ground.

| Option | Result |
|---|---|
| Add that move to the search | Not built. It changes the runs without faults, and each move restarts the optimizer. |
| Ignore progress after the horizon | Not built. It does nothing for the default horizon of a day. |
| Exclude the leader's whole group after a refused probe | Not built. One failed station would start a rescuer in any group, even one without most classes. |
| If the best rescuer's pass is over 240 s away, choose among the groups that have all classes and a station by then | Chosen. A rescuer already returns its lease once a better group has a prompt uplink. |

**Result.** The longest gap of seed 15000348 fell from 32 cycles to 7. Such a rescue costs a second search of the path. `PlannerInput.needs_rescuer` is not stored.

**A wrong first version** chose among the candidates of `select_candidates`, which after a returned lease are only the distant group.

**Still open.** A holder never returns its lease unless something has failed, so the first lease still waits for the better group.

**Test.** `test_smaller_group_trains_until_the_pass_of_the_better_one`.
