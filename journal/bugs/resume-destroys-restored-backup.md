# `resume` destroyed a backup of a `run` on etcd that was restored at its original path

**Found by** the independent test of the operator's tools. The backup was at version 4 and etcd at 14. `resume` exited 2 for a missing state file,
and replaced the backup's log with the later one. The directory then failed at every path.

**Cause.** The same path counted as the original, whose copy of the log is replaced at each start.

**Fix.** If etcd has a model version from a term after those of the directory, `resume` exits 2 before it writes anything, and says that the backup
continues at another path (`runs/copied_run.py`).

**Rejected.** Giving it a log of its own at once would silently roll back the versions of a run whose disk has reverted.

**Cost.** One more scan of the log's manifests at each `resume` of a `run` on etcd.

**Test.** `test_backup_at_the_path_of_its_advanced_original_is_refused_and_stays_usable` in `tests/end_to_end/host_resume/test_etcd_resume.py`.
