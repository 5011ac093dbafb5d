# A killed run in a read-only directory was unreadable without its `-shm` file

**Found by** reading the log's reader. Backup tools often skip that file. `status` and `check` exited 2 with `unable to open database file`.

**Cause.** SQLite must create the `-shm` file to read a write-ahead log.

**Fix** (`checker/run_files.py`). In that case the readers open a temporary copy of the database and its write-ahead log.

**Cost.** One copy for each read of such a log.

**Test.** `tests/end_to_end/runs/test_read_only_run.py`.
