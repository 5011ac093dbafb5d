# The report of a comparison at fixed times contradicted the command, or crashed

**Found by** the independent test of the clients.

| Trigger | Result |
|---|---|
| One name keeps a horizon of 40 s, and the time is 6 s | `compare` named one winner, and its report the other. |
| A run commits no round | `report` exited 1 in the geometric mean of a time of 0. The run had the status `reached`. |
| A model never predicts a class | No command named the class. |
| Any such comparison | The bold number was a time, and nothing explained `speedup`. |

**Cause.** The report and the warnings were written for jobs with a target. The report ranked the final accuracies by itself, and the warnings selected runs by `reached_target`.

**Fix.** The report calls `compare_accuracies`, as the command does, and shows its accuracies in bold. It takes the times from `comparison.json`, or in an unfinished grid the shortest horizon. Copying the stored conclusion would have kept the wrong winners of earlier releases, and left unfinished grids to a second ranking. A sweep over unequal durations has no winner, like one over targets.

The warnings cover every run with a fixed duration. A run without a trained version is `missed` in its grid, and a warning says that its result is the initial model. The figures of accuracies used to omit such a run from their means, and now include it.

**Cost.** The report reads each run's `best_versions.csv` three times for each compared time. No format changes: a stored run keeps its recorded status.

**Tests.** `test_report_ranks_at_the_compared_time`, `test_run_without_a_version_is_missed_and_named_with_its_classes` and `test_sweep_over_fixed_durations_has_no_winner` in `tests/report/test_grid_report.py`.
