# Copies of a running run ended in a traceback, and a backup over a finished run went unnoticed

## Symptom
An independent test copied a running run six times. Two copies ended `resume` with a traceback, and one of those had passed
`check`. After an older backup was extracted over a finished run, `status` and `resume` exited 0.

## Cause
`cp` takes the files at different times. If it takes the log first, the copy is a real rollback. The coordinator noticed that, but
its error crossed the process boundary as an internal failure. `check` compared the log only with the history, which can be as old
as the log. A finished run's summary was printed without opening the log.

## Fix
The [guard](finish-ignores-rollback.md) refuses such a copy with exit 1 and the name of the newer file. `check` uses the same
evidence (`checker/log/rollback.py`), and a violation keeps its type across processes.

Of 28 copies of running jobs, 14 under each leader and half of them with shuffled file order, 26 resumed. One had a log older than
its history, and one lacked the newest state file. `check` said `violated` for exactly those two, and none gave a traceback.

## What failed or is left
Resuming those two copies is impossible: they lack committed data. The manual now says to copy a stopped run or a snapshot.

## Cost
`check` reads the end of each journal once more.

## Test
`test_backup_that_is_extracted_over_a_finished_run_is_detected` and `test_each_kind_of_file_reveals_a_rollback_by_itself` in
`tests/runs/test_lifecycle.py`.
