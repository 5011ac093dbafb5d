# A leader trained alone, and waited for a move that could not happen

## Symptom
The independent test of the clients found it. Under an energy budget in which `none` reaches the target in 6.3 s, `planned` stayed at an accuracy of 0.2 until the horizon.

## Cause
The search combined a direct round in orbit, which only the leader trains in, with a move to the leader. Only members of a round's forest can send tiles, so no solve found a route for 53 s. Later solves requested tiles for every satellite, and scaling them to the budget rounded each route to 0.

## Fix
The search considers such a round only without a move. `planned` now takes 6.3 s too.

## Failed attempts
The tester requested tiles for the leader alone. They arrived, but only after about a minute.

## Cost
The search has one fewer kind of action. `_fit_energy_budget` still rounds each route down, so a plan of small routes far above the budget moves nothing.

## Test
`tests/runs/test_direct_round_budget.py`. It omits the tester's seed 7, on which the budget is too small for `none` too.
