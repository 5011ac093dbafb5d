# One bad sector destroyed 512 tiles whose pixels were intact

## Symptom
The manual stated it as a limit. Without the archive, those tiles were lost for good.

## Cause
An initial tile is stored as an 8-byte [reference](../tile-references.md), so a 4 KiB sector holds 512 of them.

## Options
The design's journal had chosen an XOR sector for this case. It changes the format, helps no stored run, and covers only one sector.
It had rejected rendering a tile whose reference is unreadable, because a disk that fails every read would keep its tiles, and `check`
would lack their terms. Both objections vanish if the store *rewrites* the references and reads them back. That needs
images that can be trusted, which [they now are](damaged-mapped-images.md).

## Fix
A store that finds a bad tile in segment 0 computes the references of each lost sector again, and replaces the file atomically.
The damage counts as an unscheduled fault. A sector of 512 bytes is lost if none of its references is intact.

The file must still be this store's: it has its full size, and either an intact reference or only one sector, which is unreadable.
So a deleted, cut, foreign or wholly overwritten file loses its tiles as before. That includes a file of up to 512 tiles that reads
as zeros, which cannot be told from an erased one. A single corrupt reference also costs its one tile, as a corrupt record does, so
`corrupt_disk` keeps its meaning and no seed's result changes.

A sector that no satellite has read is repaired before the final inventory (`runs/final_repair.py`). That reads all references once
more, and is the only cost without damage. The format is unchanged.

## Test
`tests/storage/test_tile_references.py`, with unreadable, zeroed and overwritten sectors. The earlier test, which expected the loss of
512 tiles, remains for a disk that is too full for the repair.
