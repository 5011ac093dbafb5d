# The standbys' sums starve the checkpoints

**Found by** the independent test of the core.

**Symptom.** Sixteen satellites form a line with some links of 200 Mbit/s, and nothing fails. The standbys and the stations lie behind one link of the leader.
Version 1 arrives at 49 s, and version 2 at 492 s. The job misses a target that its model has met.

**Cause.** `LeaderOutbox.replicate_plan` posted one sum per standby and round, however many earlier ones still waited. Nothing compared that with the capacity of the path.
The backlog grew without a bound, and a report with a checkpoint waited behind it.

**Options.**

| Option | Why not, or why |
|---|---|
| Omit a sum while earlier ones wait | A standby repeats every step, so it would need the whole state, which is larger. |
| Let reports pass the queued sums | The checkpoints would arrive, but the queue would still grow, and a standby that is minutes behind protects nothing. |
| Let the rounds wait for the standbys | In the line of four satellites, the two states alone need 8 s, and each round would take twice as long. |
| Dismiss a standby that lags | The planner recruits it again, which sends the whole state over the same link. |
| Have only the standbys whose sums fit beside the round (chosen) | Such a job has one standby or none, and falls back on a rescuer. |

**Fix.** `standby_links.py` routes two epochs' sums, with the round's hops between them. The difference of their arrivals is the time for which an epoch occupies the busiest link.
The leader recruits a standby only if that is at most 90% of the epoch. It reviews the present ones every 8 rounds, so at most 8 sums and one state queue for each.

**Result and cost.** The sixteen satellites reach the target at 86 s, with at most 15 s between two versions. With fast links they need 26 s, as before.
Two standbys cost six requests to the router every 8 rounds. The format is unchanged.

**Test.** `tests/protocol/orbit/test_standby_links.py`.
