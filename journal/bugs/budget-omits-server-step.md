# The budget test omitted the server's step

## Symptom
Three independent tests found it: of a leader in orbit, of a researcher's workflow and of the settings. Without any
fault, 3.238 Wh were debited of 3 Wh. The final report then no longer fitted, so the rounds were lost and the reason was
false.

## Cause
`compute_schedule_energy` summed hops and training, while the commit and the debit also had the step. The same kind of
mistake was in the bundles: a route was priced without each fragment's header and route, 0.08% too low on a 300 kbit/s
link. Before the first checkpoint, nothing was reserved for the final report.

## Fix
The budget test, the commit and the forecast take their rows from `Schedule.build_compute_rows`. `Courier.route_request`
prices each parcel with its header. A leader routes a checkpoint before its first plan to learn its cost.

## Cost
Forecasts of jobs in orbit now include the step's energy.

## Test
`test_slow_server_step_counts_against_the_budget` in `tests/protocol/orbit/test_budget.py`.
