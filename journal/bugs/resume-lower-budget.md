# A lower energy budget on `resume` made a correct run `violated`

## Symptom
The independent test of the operator's commands resumed a run that had spent over 1 Wh with a budget of 0.5 Wh. `check` then
reported `budget-exceeded`.

## Cause
`resume` restricted only the direction of the horizon, and the budget covers the whole run.

## Fix
`runs/stopping_limits.py` refuses a lower budget, before anything is written, unless it covers the plans of all forks and the
bundles' debits. It also refuses one while a satellite holds a lease, which was granted under the earlier budget. Only host 0
decides, since another host may arrive after the job has continued.

## Cost
The budget of a job that stopped under a lease can only be raised.

## Test
`test_budget_below_the_spent_energy_is_refused` in `tests/runs/test_lifecycle.py`.
