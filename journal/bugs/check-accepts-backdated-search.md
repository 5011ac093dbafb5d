# `check` passed a search that was backdated to an earlier plan

## Symptom
The checker's own [design](../checking-steps-and-forks.md) named this limit. A planner could apply a strategy at once, and
state that its search had begun with any earlier plan.

## Cause
Only the plan that used the result said when its search began.

## Fix
The evidence was already in the log: the plan with which a search begins holds the pending result in its
`planner_state`, and the hash chain fixes it. `records/searches.py` describes these few fields. The strategy or path
that a plan applies must equal the one that the plan of its start time recorded. That also covers stored runs of format
3.

## Other options
A new field in each plan would have changed the plans' sizes, and so all mission times. An event at each search's start
would not bind its result.

## Cost
If the planner renames one of these fields, `check` fails in every test with a leader in orbit. The age of a routing
solve is still taken from the plan.

## Test
`backdate_strategy_search_to_an_earlier_plan` and `apply_another_strategy_than_was_searched` in
`tests/checker/test_orbit.py`.
