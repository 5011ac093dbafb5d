# A copy of a killed run on etcd was unusable once the original had advanced

**Found by** the independent test of the operator's tools. `status` of the copy named the original's version, and `resume` exited 2
for a missing state file. The original was unharmed.

**Cause.** A killed run has no copy of its log in its directory, so the copy read the original's current one.

**Fix.** The original continues in new terms. A copied or moved directory therefore takes the whole terms up to the last one in its own history
(`runs/inherited_log.py`). If the original has finished and deleted the log from etcd, they come from its SQLite copy. If a model, tensor or journal
of the directory is newer than those terms, the history is incomplete, and the directory takes the whole log as before.

**Rejected.** Cutting the log at the history's last append could publish a rollback: a power loss can erase that event, and a moved directory
cannot be told from a copy. A term needs only its `Elected` event, which the coordinator now syncs before the term's first append.

**Left.** If the original has finished and is no longer at its recorded path, no source of the log is known, and `resume` exits 1.
A copy at the original's own path [is refused](resume-destroys-restored-backup.md). The sync is not tested under a real power loss.

**Cost.** Two syncs in each term of a `run` on etcd.

**Tests.** `test_copy_of_a_killed_run_continues_after_the_original_has_advanced` and `test_moved_run_with_an_incomplete_history_keeps_every_commit`
in `tests/end_to_end/host_resume/test_etcd_resume.py`.
