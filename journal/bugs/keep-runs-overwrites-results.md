# `--keep-runs` replaced a finished grid's results with different ones

**Found by** the independent test of the operator's tools, with another BLAS kernel and with `planner.planning_s = "measured"`.

**Cause.** A pruned run's repetition was assumed to be identical, and replaced its files.

**Fix.** If the model's hash, the time or the energy differs, the first run and the tables move to `previous-N/`. Each such run gets its own N.

**Test.** `test_kept_run_with_another_result_archives_the_first` in `tests/experiments/test_grid_results.py`.
