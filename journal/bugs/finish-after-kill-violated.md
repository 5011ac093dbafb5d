# `resume --finish` after a kill at the job's end left a healthy run `violated`

## Symptom
The independent test of the disks killed a job between its `Finish` entry and the launcher's `HostStopped`. After `--finish`,
`check` reported `history-incomplete`.

## Cause
With nothing to append, `--finish` wrote no history file, so the last one of a finished run was the truncated one.

## Fix
It always writes its own history file, as any other start of host 0 does. The rule of `check` is unchanged.

## Cost
None.

## Test
`test_first_execution_is_completed_after_any_stop` in `tests/end_to_end/process_faults/test_stop_points.py`.
