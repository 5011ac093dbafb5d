# The ground sent rescuers to failed satellites only

**Found by** reproducing [a lead on several hosts](../leads-of-the-lease.md), and by simulator seed 15000374.

| Symptom | Cause | Fix |
|---|---|---|
| With sat0 to sat449 of `water_only` paused, the ground appointed sat1 to sat8 in turn, and nobody trained for 260 s. | Each search leaves out only the rescuers that have failed, and their neighbors rate alike. | After two silent leaders, a connected satellite that has passed on the last checkpoint is preferred. That rule existed for rounds that lose updates. |
| The holder's only station link was cut, and the job stalled for good. | The only reachable satellites were suspects of an earlier lease, and nothing probes those during a lease. | If refused probes leave no candidate, the search is repeated with them. Their Grant is the probe. |

**Options.** Ending a lease whose Grant has never left would cure the seed, but not a leader that was heard before its gateway failed.

**Cost.** A second search for each refused probe without a candidate. A checkpoint holder may be a worse leader than the planner's choice, but it then hands over along its own path.

**Tests.** `test_checkpoint_holder_follows_a_rescuer_that_has_not_answered`, `tests/protocol/orbit/test_refused_probes.py`, and the clause `committed_suspects` of `benchmarks/lease_model`.
