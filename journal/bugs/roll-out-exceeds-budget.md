# The planner kept a plan whose roll-out exceeded the budget

**Found by** an older reproduction: the built-in scenario with `target_accuracy = 0.6` and `energy_budget_wh = 0.6`. At 1e7ce313 it reached its target. After the predictor's second refit,
it spent the budget in six rounds and ended as `infeasible`.

**Cause.** The cost model estimated 0.47 Wh for rounds of eight trainers, which just fits with the margin of 25%. The roll-out needed 0.56 Wh, and 0.08 Wh more for the lease.
The selection saw the excess, but had no cheaper candidate, because the search proposes only its best action. The refit did not create this gap. It only moved the estimate across the budget.

**Fix.** If the best candidate's roll-out exceeds the budget, the search runs again. Its budget is reduced by the ratio of that excess, and its proposals are rolled out like the others.
A job without a budget, or whose best candidate fits, is not affected.

| Budget (Wh) | 0.2 | 0.3 | 0.4 | 0.5 | 0.6 | 0.7 | 0.8 |
|---|---|---|---|---|---|---|---|
| Time to the target (s) | 7.3 | 7.4 | 12.4 | 12.5 | 12.4 | 12.5 | 5.2 |
| Energy (Wh) | 0.07 | 0.08 | 0.07 | 0.08 | 0.10 | 0.08 | 0.68 |

**Cost.** At 0.7 Wh, the fast plan would just have sufficed without its margin, and the job now takes the slow one. The times do not fall steadily with the budget. That was not traced.

**Test.** `test_cheaper_plan_is_found_if_the_roll_out_exceeds_the_budget`.
