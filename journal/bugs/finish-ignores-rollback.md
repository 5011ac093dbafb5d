# `resume --finish` published a rolled-back model

## Symptom
The independent test of the disks flipped one bit of the log's WAL, so SQLite dropped all later frames. `resume --finish`
published version 3 of a run that had committed version 14. The independent test of the operator's commands got the same by
extracting a backup over a run (`finish_accepts_rollback`).

## Cause
Only a coordinator compared the log with `tensors/`, when it loaded the newest state. `--finish` starts no coordinator.

## Fix
`results/log_guard.py` runs under the directory's lock before any command appends or publishes. It verifies the job id, the hash
chain, and a new checksum per SQLite entry: no `previous_hash` covers a delivery or the last entry. It then compares the log's
position with four kinds of evidence: `tensors/`, `models/`, the last debit in each journal, and the last `Appended` event of each
history file. The evidence is read first, since other hosts may be appending.

The guard opens SQLite read-only. The usual connection would checkpoint a damaged WAL when it closes, and so destroy the frames
after the damage.

## What failed or is left
The existing test of `tensors/` alone is too weak: it must allow one uncommitted version, and under a lease many epochs pass
without a version. A rollback of a whole directory leaves no evidence, and cannot be detected.

## Cost
Each start reads the whole log once more, and the last 64 KiB of each journal. A SQLite entry takes 16 bytes more.

## Test
`test_old_log_of_an_unfinished_job_is_not_finished_early`, `test_each_kind_of_file_reveals_a_rollback_by_itself` and
`test_damage_to_any_entry_is_detected` in `tests/runs/test_lifecycle.py`.
