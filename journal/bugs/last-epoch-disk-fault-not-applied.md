# A disk fault in the ground's last epoch is counted, but not applied

## Symptom
The independent test of the core wiped a disk 4 s before the end of a job without an archive. The summary had one fault and no missing tile.

## Cause
`FaultSchedule` fires a fault at the next boundary between attempts, and none precedes the Finish.

## Status
Open, and no fix was attempted. An `AdvanceClock` before the Finish would apply the damage, but needs two more changes. A boundary copies
disks for later `stale_disk` faults before it applies damage, so an extension would differ from an uninterrupted run. And after the
target, the damaged satellites must be polled again, so that their tiles are restored.

## Test
`tests/known_issues/test_last_epoch_disk_fault.py`, an expected failure.
