# Open: a leader trains alone, and waits for a move that does not happen

## Symptom
The independent test of the clients found it. Under an energy budget in which `none` reaches the target in 6.3 s, `planned` stays at an accuracy of 0.2 until the horizon.

## Cause
The search combines a direct round in orbit, which only the leader trains in, with a move to the leader. No solve finds a route for 53 s. Later solves request tiles
for every satellite, and `_fit_energy_budget` rounds each of those routes down to 0.

## Failed attempts
The tester requested tiles for the leader alone. They arrived, but only after about a minute.

The search then considered such a round only without a move, and the job took 6.3 s. That rested on the guess that a lone leader cannot receive tiles.
The independent test of the fixes disproved it: with four slow satellites of eight, a job that had moved 384 tiles and taken 91 s now missed its
target, without any budget. The change was undone.

## Test
`tests/known_issues/test_direct_round_budget.py`, an expected failure. It omits the tester's seed 7, on which the budget is too small for `none` too.
