# Merged shards computed ratios from an interrupted run

**Found by** the independent test of the operator's tools. A time to 0.77 was 275 s instead of 227 s, and a cell kept the model of an early round.

**Cause.** Copying one shard's `runs/` put the files of its interrupted attempt over another shard's finished cell, whose `result.json` stayed.

**Fix.** `result.json` records the random name of its run. A cell whose `run.json` has another one is pending, and is archived and repeated. A commit log that
was copied beside a pruned result does not count for `--keep-runs`.

**Rejected.** Comparing the tables' hashes would repeat every run whose table the user has edited.

**Cost.** That cell runs again. Cells of earlier releases record no name, but are never reused.

**Test.** `test_cell_that_another_attempt_has_overwritten_is_repeated` in `tests/experiments/test_grid_results.py`.
