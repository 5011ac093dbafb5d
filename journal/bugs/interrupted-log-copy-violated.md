# Ctrl-C during the copy of the log from etcd gave `log-malformed`

**Found by** the independent test of the operator's tools.

**Cause.** `copy_log` created `commit-log.sqlite` in place, and filled it in one transaction. After an interrupt, every reader took the empty file for the log.

**Fix.** A first copy is written under another name, and renamed once its WAL is checkpointed. The WAL of a deleted log is removed first, because SQLite would apply it.

**Rejected.** Readers that treat an empty copy as absent: each of them would need that rule.

**Cost.** The first copy fails if the disk cannot hold the log twice. Before, it could stay in the WAL.

**Test.** `test_interrupted_first_copy_leaves_no_log` in `tests/storage/test_sqlite_log.py`.
