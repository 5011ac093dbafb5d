# A snapshot of a running `run` on etcd inherited its original's later handoffs

**Found by** the independent test of the fixes. A `full-first` run without an archive was copied in its transfer phase, and the original
then committed handoffs but no model version. `check` called the snapshot `violated` (`final-store-incomplete`). With 10 later entries,
its `resume` ended with 1,667 handoffs instead of 926, and 72 versions instead of 75. No tile stayed missing.

**Cause.** `runs/inherited_log.py` took only a missing tensor file as evidence of a snapshot.

**Fix.** The coordinator syncs the term and index of each append to `append-position` before it appends. Another directory must have
written any later entry of that term, so the inherited log ends there. At the original's path, a later commit now refuses `resume`.

**Rejected.** Cutting at a handoff whose receiver lacks the tiles. An original looks the same after a power loss and an old satellite disk, and
would lose confirmed commits.

**Left.** A snapshot that was taken while earlier code ran has no such file, and only the rule of the tensor files applies to it.

**Cost.** One `fdatasync` for each entry, only for `run` on etcd.

**Tests.** `test_snapshot_does_not_inherit_later_handoffs` and `test_original_without_its_history_tail_and_stores_keeps_every_commit`
in `tests/end_to_end/host_resume/test_etcd_resume.py`.
