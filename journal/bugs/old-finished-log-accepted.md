# A plain `resume` accepted an old log that ended with `Finish`

## Symptom
The independent test of the disks replaced the log of an extended run with its copy from the first horizon. `resume` published
version 8, although version 18 had been committed.

## Cause
A leader that replays a finished log loads no tensor, and the rollback test was part of that load.

## Fix
The [guard](finish-ignores-rollback.md) precedes the leader. It also runs when `resume`, `launch` or `status` only prints the
summary of a finished run.

## What failed or is left
The first version of the test copied only `commit-log.sqlite`. The newer WAL beside it then restored the entries, and there was no
rollback.

## Cost
`status` of a finished run reads its log.

## Test
`test_old_log_that_ends_with_finish_is_not_published` in `tests/runs/test_lifecycle.py`.
