# The standbys' sums starve the checkpoints (open)

**Found by** the independent test of the core.

**Symptom.** Sixteen satellites form a line with some links of 200 Mbit/s, and nothing fails. The standbys and the stations lie behind one link of the leader.
Version 1 arrives at 49 s, and version 2 at 492 s. The job misses a target that its model has met.

**Cause.** `LeaderOutbox.replicate_plan` posts one sum per standby and round, however many earlier ones still wait. `choose_standbys` ignores the capacity of the path.
The backlog grows without a bound, and a report with a checkpoint waits behind it.

**Why it is open.** These options were read against the code, and none was built. No bound is both small and safe, and the delivery of bundles is about to be redesigned.

| Option | Objection |
|---|---|
| Omit a sum while earlier ones wait | A standby repeats every step, so it would need the whole state. It also takes over if no bundle arrives. |
| Dismiss a standby that lags | The planner recruits it again, which sends the whole state over the same link. |
| Choose standbys only where the path has spare capacity | It needs a model of the links' load in the planner, and removes the protection from jobs that have it today. |
| Let reports pass the queued sums | The right fix, but it changes how every relay reserves its links. |

**Test.** `tests/known_issues/test_standby_traffic.py` is expected to fail. It scripts two standbys in a line of four satellites. In 100 s that job gets no version, and without the standbys one about every second.
