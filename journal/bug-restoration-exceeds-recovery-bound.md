# Open: lost tiles were not restored within the simulator's recovery bound

**Found by** simulator seed 401025, which also fails at 48e263f. The ground leads. At epoch 39, no satellite is silent, and one still lacks 63 tiles.

**Cause.** Not traced, and not repeated on real processes.

**Test.** The last in `tests/known_issues/test_simulator_seeds.py`, an expected failure.
