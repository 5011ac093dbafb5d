# On a full disk without a journal, one corrupt tile kept the rest of its segment missing

**Found by** the independent test of the fixes. A satellite's journal was deleted, its file system had no space for a copy, and
the first record of a received segment was corrupt. The segment's intact tiles stayed missing.

**Cause.** An `added` record described consecutive records from the start of a file, so only a prefix could be indexed in place.

**Fix.** The record has the optional field `positions`, with the position of each range (`records/store.py`). The store indexes all
intact, unreleased tiles of the segment, and adds a corrupt one once it verifies. The index merges the records of one segment, since a
rewritten journal would otherwise omit a tile that was set aside when the last of them was written.

**Rejected.** Guessing the corrupt record's id from its neighbours is ambiguous at the end of a range, and cannot skip released tiles.

**Cost.** Each plan reads a segment with a gap again, until the segment is released. Earlier code ignores `positions`, and would report
the tiles behind a gap as lost.

**Tests.** `test_corrupt_record_costs_one_tile_on_a_full_disk` and `test_second_indexing_in_place_keeps_releases_and_set_aside_tiles` in
`tests/storage/test_damaged_store.py`.
