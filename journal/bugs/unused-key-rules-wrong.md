# One key without an effect was accepted, and one with an effect was refused

**Found by** the independent test of the clients.

**Symptom.** A sweep of `training.gradient_clip` with `local_muon` gave one model. Beside an `overrides` table with every satellite's speed, `training.tiles_per_s` was
said to have no effect, but deleting it changed the plan.

**Cause.** Muon normalizes its steps. The default of `training.flops` derives from the scenario's `tiles_per_s`. The rules knew neither.

**Fix.** Both are rules now. No result changes. Deriving `training.flops` from the table was rejected, because it would change the charges of stored runs.

**Test.** Two cases of `test_a_key_must_affect_at_least_one_scenario` in `tests/jobs/test_unused_keys.py`.
