# One unreadable journal sector disabled a satellite for good

## Symptom
The independent test of the disks found it. The sector held only superseded accounts. The satellite refused all 41
further plans, its 1,000 tiles were neither used nor reported, and `check` passed.

## Cause
Recovery read the journal in one piece, so it raised every time. The final verification took a short read for the file.

## Fix
Both read around bad sectors, so only the frames that touch one are lost, and their segments are indexed again. The store
then replaces the journal. It does so after an EIO on an append too, because a bad last sector fails every append.

## Other options
Filling in zeros alone would make an unreadable end look like a torn write, and truncating it needs that sector.

## Cost
If the newest account is unreadable, the satellite continues as after an old disk.

## Test
`test_bad_journal_sector_costs_no_tile` and `test_journal_with_an_unwritable_sector_is_replaced` in
`tests/storage/test_damaged_store.py`.

The journal grows more slowly now, so the reproduction on a failing block device was repeated with a first run of 1,000 s
instead of 250 s. In 43 further rounds no satellite is silent, no tile is missing, and `check` passes.
