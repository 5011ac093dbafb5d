# `plan` omitted what a lease spends besides its schedules

**Found by** the independent test of the clients. Release 0.3.0 has it too.

**Symptom.** For the tutorial's `split_mesh` with a target of 0.7, `plan` predicted 1.26 Wh and the run spent 10.96 Wh. It approved
budgets of 2, 4, 6.3 and 8 Wh, and each run ended as infeasible.

**Cause.** The forecast summed the schedules up to the target round. It omitted the checkpoints, the rounds until the third of them has
arrived, and the reserve for final reports. The energy curve scaled that sum.

**Fix.** `planning/leadership/lease_energy.py` continues the rounds at their recent rate until the predicted mission time, and routes the
handovers and the checkpoints by the leader's rule, whose constants both now read from `records/lease_rules.py`. A budget must cover this
up to the third checkpoint after the target, and the reserve. `plan` now predicts 13.3 Wh, refuses 2 and 6.3 Wh, and approves 10 and 12 Wh,
which suffice. Predicted times are unchanged. The predicted energy rises by 1.6% for `ocean`, 0.3% for `water_only` and 26% for `pairwise`.

**What remains.** `plan` still approved 8 Wh, until it got [a margin](plan-budget-lacks-margin.md).
A forecast is a median. Heartbeats and the standbys' copies are not counted.

**Cost.** Up to three route searches for each checkpoint that is due, up to an orbit after the last scheduled epoch: 0.2 s of a
forecast for `ocean` and 3.7 s for `pairwise`. The conditions for skipping one are written in both the protocol
and the forecast, so a test compares the two.

**Tests.** `tests/protocol/orbit/test_energy_forecast.py`, and
`test_forecast_refuses_a_budget_that_covers_the_rounds_but_not_the_checkpoints` in `tests/planning/forecast/test_forecast.py`.
