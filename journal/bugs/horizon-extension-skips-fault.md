# An extension skipped a scheduled disk fault

## Symptom
The independent test of the operator's commands scheduled `wipe_disk` in the last epoch before the horizon, and extended the run.
The disk was never wiped, but the fault was counted.

## Cause
Damage is applied at the next boundary between attempts. A finished run deleted `injector/`, and without its checkpoint every
earlier fault counts as applied. The deletion also dropped the old copies of pending `stale_disk` faults, and the random faults in
progress.

## Fix
A finished run keeps `injector/`. The checkpoint is now synced too, since a power loss had the same effect.

## What failed or is left
At first, the extension of a run that an earlier release had finished still skipped the fault, since that run has no checkpoint.
`runs/fault_checkpoint.py` now rebuilds one from the history: a disk fault is pending if it began, and no damage of its kind and
target followed. The log cannot tell this, because it lacks the boundaries of a job that is led from orbit. In doubt, a fault
counts as applied, so none is applied twice. The old copy of a pending `stale_disk` fault was deleted, so such an extension is
[refused](extension-restores-current-disk.md).

## Cost
Two syncs per attempt in a run with scheduled faults. The old copies of pending faults stay on the disk.

## Test
`test_disk_fault_of_the_last_epoch_takes_effect_in_an_extension` in `tests/runs/test_lifecycle.py`. The extension in
`tests/end_to_end/process_faults/test_stop_points.py` has a `stale_disk` fault whose copy precedes the first horizon.
`tests/runs/test_pending_faults.py` covers the rebuilt checkpoint.
