# A repeated comparison lost rows, and its report kept old figures

**Found by** the independent test of the clients, and the follow-up of its leads. After `--times 4s,7s,10s`, `--times 5s,10s` overwrote the rows at 4 s and 7 s. After a comparison with other settings, `report-files/` still had the earlier `ratios.pdf`.

**Cause.** Lost rows were detected only by run ids, which depend on the last time alone. The report never looked at files that it did not write.

**Fix.** A comparison also archives its tables if a row's reference, name, and time or accuracy is not among the new rows. That covers `--accuracies`, another first policy and a renamed variant.

`report --figures` moves its own unmodified files that it does not replace to `previous-N/` in the export directory. Deleting them could lose a figure whose runs no longer exist. A figure in another format stays while every table is unchanged, so that `--figures pdf` and `--figures svg` give both sets.

**Cost.** One read of `comparison.json`, and one hash of each file in the export directory.

**Test.** `test_repetition_archives_lost_rows_and_stale_figures` in `tests/report/test_grid_report.py`.
