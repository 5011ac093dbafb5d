# `status` of a grid counted the old result of a resumed run

**Found by** reading, and then reproduced. After a kept run was extended, `status` said `finished` with its old outcome, while `report` called it unfinished.

**Cause.** Only the grid and the report compared `result.json` with the run's summary.

**Fix.** `status` makes the same comparison, and counts the run as `pending` (`results/status.py`).

**Cost.** It reads the summary of each kept run.

**Test.** `test_resumed_run_is_not_reported_and_is_archived_and_repeated` in `tests/experiments/test_grid_cache.py`.
