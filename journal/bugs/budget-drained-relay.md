# Any budget and one drained relay ended a healthy job

## Symptom
The independent test of the settings found it. A job with 100,000 Wh exited 3 after 1 s.

## Cause
A budget covered only a parcel's planned route, so the ground dropped a Grant that its first relay refused. It then took
the silence for a lost leader.

## Fix
A parcel carries its own energy, with a margin for retries, and is rerouted while that lasts and it cannot have arrived
([lease-limits.md](../lease-limits.md)). If the ground drops a Grant that no satellite has, it releases the lease's limit.

## Cost
Each bundle is charged up to 0.01% of the budget for retries, used or not.

## Test
`test_grant_is_routed_around_a_relay_that_refuses_it` in `tests/protocol/orbit/test_budget.py`.
