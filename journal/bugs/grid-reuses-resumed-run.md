# A grid reused a kept run that `resume` had continued

## Symptom
The independent tests of the operator's tools and of the clients found it. After `resume --set training.horizon_s=400` on a kept run, the repeated comparison reported an accuracy at 102.7 s under a horizon of 30 s. The report plotted the same rounds.

## Cause
The grid trusted `result.json`, but read the `rounds.csv` that `resume` had rewritten.

## Fix
A kept run whose `summary.json` is absent or differs from `result.json` is outdated: it moves to `previous-N/` and is repeated, and until then the report lists it as pending. While its `resume` is running, the grid exits 2. A repeated cell publishes its result before its log, so that another shard never sees a mismatch.

## Failed attempts
None.

## Cost
The cell runs again.

## Test
`test_resumed_run_is_not_reported_and_is_archived_and_repeated` in `tests/experiments/test_grid_cache.py`.
