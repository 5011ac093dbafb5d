# A failed sync changed the model, but the summary reported no fault

## Symptom
The independent test of the disks found it. A satellite's journal could not be synced for three epochs. The model
differed, `unscheduled_fault_count` was 0, and nothing was printed. A corrupt part manifest was as silent.

## Cause
Every user of the disk suppressed `OSError` and recorded nothing.

## Fix
`DirectoryDisk` reports each error of the file system, whoever calls it. The process prints its first one, and records
`FileDamaged`. So do a corrupt manifest, part or client state. Each such store counts once. The errors of scheduled faults
do not count, and neither does a manifest that a kill has cut short, because `resume` must not look like a fault.

## Other options
`DiskDamaged` would have let `check` excuse lost tiles. `UnscheduledFault` was tried, and counted one disk twice: for the
error, and for the replaced journal.

## Cost
A read error counts even if a retry succeeds, so a grid may repeat a run whose result did not change.

## Test
`test_failed_sync_is_counted_and_printed` in `tests/end_to_end/disk_faults/test_store_faults.py`, and the last tests of
`tests/storage/test_directory_disk.py` and `tests/storage/test_part_store.py`.
