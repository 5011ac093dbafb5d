# A later horizon spent the energy budget again

## Symptom
The independent test of the leases found it. 25.71 Wh were debited of 15 Wh, and the summary said 14.91 Wh.

## Cause
The ground revoked the lease at the horizon, and knew only the committed energy. The undelivered rounds were discarded,
and their energy was granted again.

## Fix
An unreported lease keeps its limit reserved ([lease-limits.md](../lease-limits.md)). The lease also stays open at the
horizon ([undelivered-rounds-discarded.md](undelivered-rounds-discarded.md)).

A run of format 3, or one that had no budget, has leases without a limit. `resume` therefore writes the sum of the
history's debits into the `Continuation`, and the ground counts at least that. An unfinished run gets no `Continuation`,
so adding a first budget to one that satellites have led asks for `resume --finish` first.

## Cost
`resume` of a finished run with a budget reads the debits of its history once.

## Test
`test_later_horizon_delivers_the_undelivered_rounds` and
`test_budget_that_is_added_later_counts_the_steps_of_the_standbys` in `tests/protocol/orbit/test_job_end.py`,
`tests/runs/test_energy_budget.py`, and the simulator's extensions.
