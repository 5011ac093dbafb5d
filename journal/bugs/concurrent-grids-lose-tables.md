# Overlapping grid commands in one directory lost a table

**Found by** the independent test of the operator's tools. `results.csv` had one command's seeds, and `experiment.json` the other's.

**Cause.** Only the start of a command compared its cells with the manifest.

**Fix.** It does so again, and writes its manifest, under the lock that covers the final tables. That costs one write.

**Test.** `test_overlapping_commands_keep_both_tables` in `tests/experiments/test_grid_results.py`.
