# `open_run` could not read a log that was still in etcd

**Found by** the fix of [the stale status](status-of-stopped-run-is-stale.md). `open_run` raised `InputError` for a
killed or running run on etcd, and `status` named model version 4 where etcd held 5.

**Cause.** Both read only `commit-log.sqlite`, which such a run writes when it stops or ends.

**Fix** (`results/etcd_snapshot.py`). `open_run`, its tables, and `status` of a stopped run copy the log to a temporary SQLite file.
On several hosts they do so even beside a snapshot, since the others may have gone on. The copy has its own interpreter: a
notebook cannot fork safely, and a process that has opened etcd cannot fork at all. Another job's log is not read.

**Cost.** One interpreter start and one copy of the log per call, or 3 s if etcd does not answer. `status` of a running run
still reads only `progress.json` there. `check` and `report` [followed later](check-refuses-killed-etcd-run.md).

**Test.** `test_status_and_open_run_read_the_log_of_a_killed_run` in `tests/end_to_end/host_resume/test_etcd_resume.py`.
