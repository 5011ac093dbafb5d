# A snapshot of a running `run` on etcd inherits its original's later handoffs (open)

**Found by** the independent test of the fixes. A `full-first` run without an archive was copied in its transfer phase, and the original
then committed handoffs but no model version. `check` called the snapshot `violated` (`final-store-incomplete`). With 10 later entries,
its `resume` ended with 1,667 handoffs instead of 926, and 72 versions instead of 75. No tile stayed missing.

**Cause.** `_find_snapshot_length` in `runs/inherited_log.py` takes only a missing tensor file as evidence of a snapshot.

**Possible fix, not tried.** Also cut the log if a commit after the history's last append has a handoff whose receiver's journal lacks
the tiles. A receipt is synced before its commit, as tensors are. `has_later_versions` needs the same condition.

**Test.** `test_snapshot_does_not_inherit_later_handoffs` in `tests/known_issues/test_host_limits.py` is an expected failure.
With tiles of 20 MB it passed, because training began before the original was killed.
