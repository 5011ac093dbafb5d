# `compare` named a winner among variants with different recall targets

**Found by** the independent test of the fixes.

**Cause.** The ranking grouped runs by `training.target_accuracy` alone.

**Fix.** Runs that differ in `training.target_class_recall` have no winner, as in a sweep (`experiments/ranking.py`). It costs nothing.

**Test.** `test_comparison_of_recall_targets_has_no_winner` in `tests/report/test_grid_report.py`.
