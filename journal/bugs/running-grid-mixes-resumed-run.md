# A run that was extended during its comparison changed the ratios

**Found by** the independent test of the fixes. A mean time lay beyond the grid's horizon.

**Cause.** A grid looked for resumed runs only at its start, but reads their rounds at its end.

**Fix.** It looks again after the last run, and exits 2. Repeating the command archives the run (`experiments/grid.py`).

**Cost.** One more read of each kept run's summary.

**Test.** `test_run_that_is_resumed_while_its_grid_runs_is_refused` in `tests/experiments/test_grid_cache.py`.
