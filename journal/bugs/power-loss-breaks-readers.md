# After a power loss, `report` crashed and `status` failed

## Symptom
The independent test of the disks cut the power during a run. `report` raised an IndexError, and `status` could not read an empty
`progress.json`.

## Cause
The contact rows were synced only when the launcher ended, although committed plans refer to them. `progress.json` is never
synced.

## Fix
The launcher syncs new contact rows before it acknowledges the attempt. `report` also accepts a used link without rows, for runs
of earlier releases. An empty `progress.json` counts as absent, since it is only for display.

## Cost
One sync whenever the contact plan grows.

## Test
`test_contacts_are_durable_before_the_first_commit` in `tests/runs/test_durability.py`, and
`test_files_that_a_power_loss_has_emptied_break_no_reader` in `tests/runs/test_lifecycle.py`.
