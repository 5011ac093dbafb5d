# Restorations spent the training's energy budget

**Found by** the independent test of the unscripted leads.

**Symptom.** With one wiped disk and a budget of three times the training's 0.277 Wh, a job ended as `infeasible` after 4 of 26 rounds. Without an archive it reached its target.

**Cause.** Only the batteries limited the restorations beside a round. FedBuff had the same gap. The epoch between two leases had the opposite one: any budget, however large, ruled its restoration out.

**Failed attempt.** Restorations got what moves get, the budget beyond 1.25 times the predicted training. The job then ended after 17 rounds and 90 of 200 tiles, because the prediction was too low.

A second attempt trusted the prediction alone for the size of the spare budget. It is infinite for a target that is out of reach, so a budget of 10,000 Wh ruled out 100 small tiles.

**Fix.** The training needs what is predicted, but at most its mean rate so far up to the horizon. FedBuff has only that rate. Before a target, tiles are restored only on routes on which *all* missing
tiles would cost at most a tenth of the spare budget. Otherwise they wait for the target, and get what is left then. A fixed duration has no later phase, so it may use half.
If a class has lost nearly all tiles, the training depends on them, so an epoch beside a round may use half of the remaining budget. A FedBuff epoch of transfers that does not fit gives way to sessions.

**Result.** The job reaches its target for 0.277 Wh. Its 200 tiles would cost more than the whole budget, so it then exits 4 and says so.

**Tests.** `tests/protocol/ground/test_budgeted_restoration.py`, `test_restoration_leaves_the_budget_to_the_sessions` in `tests/protocol/fedbuff/test_fedbuff.py`, and the case "ample budget" in `tests/protocol/orbit/test_restoration.py`.
