# Open: under a budget, the ground counted less than the satellites had debited

**Found by** simulator seed 4401204, which also fails at 48e263f. The ground counts 3.62 Wh, and the debits are 3.80 Wh. It was not repeated on real processes.

**Cause.** Not traced, and no fix was attempted. It is unknown whether a budget can be exceeded this way.

**Test.** `test_ground_counts_all_debits_under_a_budget` in `tests/known_issues/test_simulator_seeds.py`, an expected failure.
