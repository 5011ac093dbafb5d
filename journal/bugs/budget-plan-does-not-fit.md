# The planner exhausted a sufficient energy budget in two rounds

## Symptom
The independent test of a researcher's workflow found it. The built-in scenario with a target of 0.6 ended `infeasible` under 0.6 Wh,
and needed 0.34 Wh under 0.8 Wh.

## Cause
The search fitted a direct action to the budget, in which only the leader trains (0.023 Wh a round). The scheduler never read
`is_direct`, and let 15 satellites train (0.2 Wh).

## Fix
Under a budget, a direct action's trainers are the leader, or the satellites with an uplink. Others train only if those cannot. A
numeric `min_participation` does not allow that choice, so the search then omits the direct action, unless the mesh is too slow to
be eligible. Without a budget nothing changes, since further trainers only shorten the job.

Budgets of 0.34, 0.4, 0.5 and 0.6 Wh now reach the target with 0.19, 0.22, 0.21 and 0.33 Wh.

## Cost
None without a budget.

## Test
`test_direct_action_under_an_energy_budget_has_no_trainer_behind_a_crosslink` in `tests/planning/test_plan_execution.py`.
