# A slow lease ended for a ground plan that exceeded the budget

**Found by** a rerun of the script of [an earlier bug](budget-plan-does-not-fit.md). It failed from 461d9d7 on.

**Symptom.** The built-in scenario with a target of 0.6 ended `infeasible` under 0.6 Wh, after spending 0.1 Wh: "the next epoch needs 3.098 Wh".

**Cause.** `Strategy._is_lease_slow` compared only times. The search returns its best action even if none fits the budget. Once 461d9d7
priced the ground links, that action for the ground took 65 s and 14.6 Wh instead of 270 s and 1.1 Wh. So the lease ended, 40 s before
the contact that brought its missing classes.

**Fix.** A lease ends for its pace only if the ground's plan fits the remaining budget with the search's margin. The job now reaches the target with 0.164 Wh.

**Wrong guess.** The four commits that were first suspected are not involved: the parent of 461d9d7 reaches the target.

**Cost.** None without a budget. With one, a stalled lease goes on if the ground's plan fits only without the margin.

**Test.** `test_overdue_lease_ends_only_if_the_budget_covers_the_ground_plan` in `tests/planning/forecast/test_forecast.py`.
