# Ground training depended on the satellites' speed, and ignored their batteries

**Symptom.** `ground_training_s` was 250 s if `training.tiles_per_s` gave a fleet's speed, and 23.5 s if a table did. Separately, the benchmark gave `mixed_incomes` the
same 4,410 s as `ocean`, although most of its satellites cannot pay for a whole pass.

**Cause.** The operations of a sample were `training.flops` over `tiles_per_s`, and the default of `training.flops` is capped. The estimate and the benchmark each had
a sum of the downlinks' capacities, and neither read the batteries.

**Fix.** A sample has the nominal operations of a tile, whatever the satellites' processors are. Both now call `estimate_sample_downlink`, which lowers each contact's rate
to what its sender has above its floor by the contact's end.

The published samples were kept, and only their downlink times were computed again:

| Scenario | Before (s) | Now (s) |
|---|---|---|
| `mixed_incomes` | 4,410 | 6,138 |
| `low_energy` | 4,410 | 4,428 |
| The other seven | | The same on every seed |

A separate simulation, which also routes each class to the downlinks and charges the relays, gave 6,311 s for `mixed_incomes` on six of the seeds.

**Tests.** `tests/prediction/test_ground_training.py`.

**Later.** For a small job, `plan` said that training on the ground takes "about 0 s". The estimate now includes `ground.round_overhead_s` for the three versions that confirm a target.
