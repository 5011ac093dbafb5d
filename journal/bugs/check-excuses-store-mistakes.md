# `check` said only `incomplete` when a store itself destroyed tiles

## Symptom
The independent test of the disks noticed it in each of its finds. Commit 44f7c6a had also turned the verdict on a
received tile with bad bytes from `violated` into `incomplete`.

## Cause
The history had only the store's index. At the end of a run, a tile that the store wrote wrongly or unlinked looked
like one that the disk had damaged, and the store's own `has_bad_tiles` excused both.

## Fix
The functions that sync and unlink segments record that. `SegmentSynced` lists the tiles that the file had when it was read
back, by their checksums. `checker/tiles/segments.py` compares these events with `Stored` and `Deleted`, and no disk fault excuses:

| Code | Seeded bug |
|---|---|
| `stored-other-bytes` | A reused segment number; in a real run, bad bytes |
| `removed-unreleased-tile` | Unlinking after a read error, and after a lost frame |
| `receipt-before-sync` | Confirming a segment without its sync |

Damage after the confirmation stays `incomplete`, as the manual promises, so the two tests of that keep their verdict.
The simulator also compares each unlink with the plans and with the bytes on all disks. The fault check requires that
every absent tile was destroyed by one of its faults.

## What cannot be shown
If the event is recorded but the sync has no effect, because the disk lies or the system call itself is missing, a read
still returns the cached pages. After a power loss, the bytes equal those of a disk that lost them later. No record of the run
can tell these apart, so the tiles are an unverified `tile-lost`. The simulator knows every fault, and reports
`omit_segment_sync` as a violation. A missing sync of the journal no longer loses a tile. Histories before format 4 lack
the events.

## Other options
Reading a segment just before its unlink would need no bookkeeping. It fails in the case that matters: a read outage.

## Cost
Up to two more events per segment, and the read described in [the reused segment](orphan-segment-reused.md).

## Test
`tests/simulation/test_seeded_bugs.py`, `tests/checker/test_violations.py`, and
`test_store_that_confirms_bad_bytes_violates_p1` in `tests/end_to_end/disk_faults/test_store_faults.py`.
