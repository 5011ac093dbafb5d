# A snapshot of a running `run` on etcd inherited its original's later entries

**Found by** the independent test of the fixes. The snapshot was at version 4 and the original at 14. `check` said `violated`,
and `resume` stored the later log in the snapshot, which could then never continue.

**Cause.** The inherited log was cut only between terms, and the original had continued in the same term.

**Fix.** If the log has a model version above every tensor file of the directory, the log ends at the history's last append,
provided that no other file is newer (`runs/inherited_log.py`). At the original's path, `resume` refuses such a directory,
and `check`, `status` and `open_run` read only its own entries (`results/etcd_snapshot.py`).

**Rejected.** Always cutting at the last append would drop commits of a moved run whose history lost its tail.

Handoffs without a later model version have [their own fix](snapshot-inherits-later-handoffs.md).

**Cost.** Up to five more replays of the log, only if it is ahead of the history.

**Test.** `test_snapshot_continues_after_the_original_has_advanced_in_the_same_term` in `tests/end_to_end/host_resume/test_etcd_resume.py`.
