# A failed sync of `client-state-copies` stopped the run

**Found by** a tester's reading, and then reproduced with a failing `fdatasync`.

**Cause.** A satellite syncs its host's copies before a report leaves the host. It did not handle an `OSError`, so each report ended its process.

| Option | Verdict |
|---|---|
| Ignore the error | A power loss could then remove the state of a committed round. |
| Withhold the report | No round would complete, although the copies are only a way to save syncs. |
| **Sync the logs that the copies stand for** | Chosen. |

**Fix.** After an error, `sync_slots` syncs the state log of each satellite of the host, and the satellite records the damage, which counts as a fault.
A failure to empty the slots still discards the state that was being saved, since stale copies could undo it. That is counted too.

**Cost.** Nothing without an error. With one, a sync for each satellite of the host and each such report.

**Test.** `test_logs_are_synced_if_the_sync_of_the_copies_fails` in `tests/runtime/files/test_state_copy_file.py`.
