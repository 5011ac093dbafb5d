# `resume` gave a leader back a role that it had discarded

## Symptom
The independent test of the fixes found it. A live disk fault hit a leader at the start of a call, whose save was refused. After a
kill of the whole job, the run ended with another model and mission time than without the kill.

## Cause
After a refused save, the satellite dropped its role, and loaded it at the next call from the disk, which had been wiped meanwhile.
The injector assumes that a surviving process still has the parts that it last saved, and gives those to the resumed process.

## Fix
`RoleExecutor` keeps the parts that it last loaded or saved. It undoes a refused or unfinished call to them, and reads its disk only once.

## What failed
The first trigger no longer refused the save, because saving now reopens a replaced directory. Faults aimed at a named satellite
caused no refusal either: the time service makes no call during a fault that it knows. The trigger that remains is `full_disk`
together with a live fault, both aimed at `leader` while none leads. Reloading from the disk right after the refusal was rejected, since an
earlier live fault may have replaced that disk.

## Cost
The previous parts stay in memory until the next save.

## Test
`test_restart_after_a_refused_save_and_a_live_fault_gives_the_same_run` in `tests/protocol/orbit/test_resume.py`.
