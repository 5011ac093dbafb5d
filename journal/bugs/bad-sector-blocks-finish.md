# One unreadable sector kept a run from finishing

## Symptom
The independent test of the disks found it. With one bad 4 KiB block in a segment, every command ended in a traceback.
At another offset, 337 tiles were dropped, and 163 readable ones counted as missing forever.

## Cause
The final verification caught no EIO. It also took a short read for a whole block, and so compared all later records
with the wrong ids. The store dropped a whole read for one sector.

## Fix
The store and the verification share `base/sectors.py`. It continues short reads. After two failures it reads sector by
sector, with zeros for those that fail, and the checksums decide which tiles are affected. That was 6 and 7 tiles.

## Cost
None without errors.

## Test
`test_bad_sector_costs_only_its_tiles` in `tests/storage/test_damaged_store.py`; the simulator's `bad_sector`; and the
fault check's `read_sectors`.

Initial tiles are now references, so the reproduction on a failing block device was repeated with two other files. Every
command exits 0, `check` passes and no tile stays missing:

| File | Offsets | Restored tiles |
|---|---|---|
| A segment of moved tiles, after their handoff | 0 and 4,096 | 6 and 6 |
| The references in `segment-0.tiles` | 0 and 4,096 | 512 and 488 |

A reference has 8 bytes, so one sector holds 512. Without an archive, one bad sector loses that many tiles.
