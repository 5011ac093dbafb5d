# A disk that filled during a grid failed every remaining run

**Found by** the independent test of the operator's tools. The grid exited 1 instead of 2.

**Cause.** Only the validation before the first run stopped for a shortfall.

**Fix.** If the operating system refuses a run, and validating it again shows a shortfall, the grid exits 2. A refusal that has passed fails only its run.

**Cost.** The other runs in progress are repeated by the next command.

**Test.** `test_disk_that_fills_after_the_validation_stops_the_grid` in `tests/experiments/test_grid_results.py`.
