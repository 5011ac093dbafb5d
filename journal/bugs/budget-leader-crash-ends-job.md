# With a budget, one crashed leader ended the job

## Symptom
It was a documented limit, which the independent test of the known issues reproduced. The job exited 3 after 1.8 of
100,000 Wh.

## Cause
A lease could spend the whole remaining budget, so nothing was left once its leader fell silent.

## Fix
A lease has a limit, and only that stays reserved ([lease-limits.md](../lease-limits.md)). The original case now reaches
its target at 294 s.

## Cost
A leader that reaches its limit between two passes waits for the ground.

## Test
`test_lost_leader_costs_its_limit_and_not_the_job` and `test_revoked_leader_that_returns_releases_its_reservation` in
`tests/protocol/orbit/test_budget.py`.
