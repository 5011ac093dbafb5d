# A report's tables omitted the handoffs after the target

**Found by** the independent test of the clients. The summary had 5,429 moved tiles, but `receivers.csv` had 5,281, and 16 rows of
`label-mix.csv` contradicted `transfers.csv`.

**Cause.** [The fix of the summary](handoffs-after-target-unreported.md) left the report's own counts at the target.

**Fix.** They cover all committed epochs (`report/run_data.py`).

**Cost.** None.

**Test.** `test_results_count_the_handoffs_of_the_epochs_after_the_target` in `tests/end_to_end/disk_faults/test_final_tiles.py`.
