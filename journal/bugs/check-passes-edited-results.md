# `check` passed truncated tables and wrong keys of the summary

**Found by** the independent test of the guards. `check` passed a run whose `rounds.csv`, `transfers.csv` or `best_versions.csv` had lost half of its rows, and one whose
summary had another `policy`, `seed`, `last_epoch` or `unreported_capture_count`. Papers are made from these files.

**Cause.** The checker opened no table, and had no expected value for those keys.

| Option | Finding |
|---|---|
| Record a hash of each table | It covers every column, but finds no row that the writer got wrong, and no run of format 8 has it. In the summary, it would differ between equal runs, since `rounds.csv` has wall-clock times. |
| Derive the rows from the log (chosen) | It covers the rows and their main columns, also in format 8. |

**Fix.** `checker/summary/tables.py` derives each row from the checker's own replay, and names the first that differs. It streams the files, so it needs no more memory.
The summary's `seed`, `objective` and `policy` must be those of `scenario.toml`. Of a `table:FILE` policy only the kind is compared, because that file can move.

**Test.** `tests/checker/test_result_files.py`.
