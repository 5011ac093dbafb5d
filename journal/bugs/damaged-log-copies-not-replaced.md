# A damaged archive or mirror was not replaced, and a failed compaction was silent

**Found by** the independent tests of the operator's tools and of the guards.

| Symptom | Cause | Fix |
|---|---|---|
| After a flipped bit in an archive's last entry, etcd grew for the rest of the job. | Only a reader set an archive aside, and the compaction is a writer. | The compaction sets it aside too. |
| `resume` exited 3 on a damaged archive. | The damage showed after the decision. | If a failed step has set the archive aside, the command decides again. |
| A damaged mirror was reported as a violation of P2. | Nothing compared it with etcd. | Host 0 reads its mirror before the first decision and after the job. If the intact entries are those of etcd, it copies as many again. |
| An unwritable archive stopped the trimming without a message. | The compaction suppressed `LogUnavailableError`, the base class of the write errors. | It suppresses nothing. |
| `status` wrote to a linked archive, and renamed a damaged one. | It opened the archive as a launcher does. | Readers use a temporary copy, which also works in a read-only directory. |
| Snapshots hid the damage of old entries. | Nothing read them. | Each compaction verifies four old entries for each new one, in a cycle. |
| `resume --finish` on host 0 found no host to fill its archive. | Only a current archive served entries. | A host also serves itself and others from its mirror and its damaged archives, if they overlap etcd. |

The run directory is now also synced after `log-archive/` is created.

**Options and wrong guesses.**

- Reading the whole archive at every start is simpler than deciding again. But `resume --finish` on the first host would then wait for another host,
  for entries that it does not need.
- Verifying old entries alone would have made things worse: three hosts with one bad entry each would all have discarded their archives.
  So the intact entries of a damaged archive stay in use.
- The first cycle restarted only if its index was at the archive's end when a compaction began. The archive had always grown by then,
  so it verified only new entries. The test with an old entry showed that.

**Cost.** On host 0 of a job on etcd, one read of the mirror at the start and one at the end. For each compaction, one directory sync, two requests
to etcd and four reads for each new entry, in the background. For a reader of an unfinished job on several hosts, one copy of the archive.

**Tests.** `tests/storage/test_log_archive.py`, `tests/runs/test_log_compaction.py` and `tests/end_to_end/host_resume/test_damaged_log_copies.py`.
