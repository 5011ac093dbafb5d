# A leader trained alone, and waited for a move that did not happen

## Symptom
The independent test of the clients found it. Under an energy budget in which `none` reaches the target in 6.3 s, `planned` stays at an accuracy of 0.2 until the horizon.

## Cause
The search combines a direct round in orbit, which only the leader trains in, with a move to the leader. Such a round is too short for its plan to reach a sender, so no solve finds a route for 53 s. Later solves request tiles
for every satellite, and `_fit_energy_budget` rounds each of those routes down to 0.

## Fix
If the budget makes a leader with absent classes train alone, the demand is that of the leader, as the search priced it. The solve uses the
forest of an epoch without a round, and rounds that exclude the senders are skipped. The job reaches its target in 15 s.
When a move that saves time is scaled down, the energy that rounding leaves of one route goes to the next.

## Cost
Of 250 generated jobs with budgets of 0.3 to 5 Wh, 16 that had missed their target reached it, as did 20 that had exceeded the comparison's processor
time. None of them newly missed it, but [a job with a smaller budget does](direct-move-exhausts-budget.md).
The original job is still slower than with `none`, whose faster plan does not fit the budget with the margin of 25%.

## Failed attempts
The tester requested tiles for the leader alone. They arrived, but only after about a minute.

The search then considered such a round only without a move, and the job took 6.3 s. That rested on the guess that a lone leader cannot receive tiles.
The independent test of the fixes disproved it: with four slow satellites of eight, a job that had moved 384 tiles and taken 91 s now missed its
target, without any budget. The change was undone.

Carrying the remainder for every move let a fixed policy spend the energy of its last round. Applying the fix to a leader with all classes
changed one job's second leader, which random faults then stopped until the horizon. Both cases keep their earlier behavior.

## Test
`tests/planning/search/test_energy_budget.py`. It omits the tester's seed 7, on which the budget is too small for `none` too.
