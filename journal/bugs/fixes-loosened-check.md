# Earlier fixes made `check` and the fault audit less strict than needed

**Found by** the review of the fixes, which compared both with release 0.3.0.

| Passed | Cause | Now | Test in `tests/checker` |
|---|---|---|---|
| An emptied or deleted journal without a disk fault | Tiles of unindexed segments counted as held, because a restart salvages them. | They are still not missing, but need the explanation that a lost tile needs. If only the final inventory shows damage, the check is unverified. | `truncate_journal`, `test_deleted_journal_fails_although_the_tiles_are_intact` |
| The same in the fault audit | The same. | Only a journal that the driver damaged may lack an owned tile. | `test_fault_audit.py` |
| In the audit, a released tile of a salvaged segment | It ignored `SegmentSalvaged`. | A salvaged tile that has left the index is not held. | `test_fault_audit.py` |
| Any `Lease.suspect` | Only the end of a lease was required. | The suspect must be the holder, or a leader or successor on a fork of that lease. | `test_revocation_may_name_only_the_leader_as_a_suspect` |
| The deletion of an owned or unreleased copy after a lost history file | The lost file counted as evidence of an old disk. | It is unverified. | `test_deletion_after_a_lost_history_file_is_unverified` |

The reserve margin has [its own entry](lost-history-tail-violates-summary.md).

**Rejected.** A final journal that is shorter than its last recorded size proves nothing: a satellite can be killed between a rewrite and
its event. The suspect cannot be limited to the committed chain's leader: a heartbeat also names the leader of an undelivered fork, or a
successor that never starts.

**Cost.** A run that `--finish` ends after the loss of a journal is `incomplete` again, as in 0.3.0. An inventory has one more optional field per store.
