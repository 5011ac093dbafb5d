# `planned` spent a sufficient energy budget on moves

**Found by** the independent test of the core. Release 0.3.0 has it too.

**Symptom.** Under budgets of 9 to 12 Wh, `planned` ended as exhausted, after spending up to 7.5 Wh on tiles. `none` needed 6.5 Wh.

**Cause.** The cost model priced every model hop at the median link, here 2 Gbit/s, although each round crossed a ground link of
20 Mbit/s twice. It predicted 0.2 Wh for a round of 0.6 Wh, and gave the rest to the move. The first guess, that the margin of 25% does not
cover transfers, was wrong: the move's energy was predicted exactly.

**Fix.** Under a budget, the cost model adds the ground links at their own rates. On 60 satellites with 20 Mbit/s it now predicts 48 Wh where
the schedules spend 52, instead of 16. A leader in orbit is charged a rough count of checkpoints, so that `auto` does not prefer
it for an energy that was merely left out. All four budgets now reach the target.

**Failed attempt.** Charging each root a whole broadcast gave 100 Wh instead of 57 on slow uplinks, because the roots share it.

**Cost.** Plans under a budget change. Without one, energy only breaks ties, and the term is left out so that the published schedules
stay. The search still omits surplus rounds; only the forecast counts them.

**Test.** `test_search_under_a_budget_includes_the_energy_of_slow_ground_links` in `tests/planning/forecast/test_forecast.py`.
