# `plan` approved a budget without the margin of 25%

**Found by** the independent test of the clients, as the rest of [an earlier bug](plan-energy-omits-checkpoints.md).

**Symptom.** For the tutorial's `split_mesh` with a target of 0.7, `plan` approved 8 Wh on seeds 0 to 2, and each run exhausted it.

**Cause.** The search applies its margin to its own estimate. The forecast then adds the routed checkpoints and surplus rounds, here 6 of 7.3 Wh,
and compared the sum with the budget without any margin.

**Fix.** These additions need the margin too. `plan` refuses 8 Wh, and approves 10 Wh, under which all three runs reach the target.

**Rejected.** A margin on the whole sum counts it twice for the rounds. Of 186 generated jobs it refused six sufficient budgets and three more insufficient ones.

**Cost.** Among those jobs, the fix refuses one sufficient budget, and one more that is insufficient. Of the 31 insufficient ones, ten are still approved,
since a forecast is a median. No schedule changes.

**Test.** `test_forecast_requires_a_margin_on_the_energy_of_a_lease` in `tests/planning/forecast/test_tutorial_forecast.py`.
