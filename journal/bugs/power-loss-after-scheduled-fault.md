# A power loss after a scheduled `corrupt_disk` destroyed all of a satellite's tiles

## Symptom
The independent test of the disks found it. The fault damaged 8 tiles. After a power loss some seconds later,
`segment-0.tiles` was empty, and 1,000 were lost. After `stale_disk`, a power loss cost 751.

## Cause
The injector replaced synced files with unsynced ones. The restarted satellite synced the directory, which made only
the unlink durable.

## Fix
`corrupt_directory` replaces each file atomically and durably. Copies of a store are synced before they get their name,
and renamed before they are removed, since a half-removed backup would be restored over the store. The injector's
checkpoint is synced as well, so a power loss does not repeat a fault.

## Cost
One sync per file of the damaged store, in wall-clock time.

## Test
`test_scheduled_fault_leaves_only_durable_files` in `tests/runtime/faults/test_disk_faults.py`.
