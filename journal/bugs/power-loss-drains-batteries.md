# An early power loss emptied every battery

## Symptom
The independent test of the disks cut the power in the first epoch. After `resume`, the target was reached at 3,637 s instead of
77 s.

## Cause
The initial gauges were not synced, so the log's first entry was durable before them.

## Fix
The [same change](early-interrupt-drains-batteries.md) syncs them, and their name, before the first entry.

## Cost
None beyond that change.

## Test
`test_all_gauges_are_durable_before_the_first_entry` in `tests/runs/test_durability.py`.
