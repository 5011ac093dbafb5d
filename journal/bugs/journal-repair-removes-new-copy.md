# The repair of a journal removed the new copy of a corrupt tile

**Found by** simulator seed 6100353. A store received a replacement for a corrupt tile, and its journal was truncated before the sync.
The store removed the new segment. It had issued no receipt, so the archive or the sender still had the tile.

**Cause.** The repair adds the segments that are known in memory after those of the journal. The new segment was only in the journal,
so the old, corrupt copy superseded it, and it counted as released.

**Fix.** Segments that are newer than all known ones are added last (`storage/tile_store.py`).

**Cost.** None.

**Test.** `test_new_copy_survives_a_truncation_of_the_journal_during_its_sync` in `tests/storage/test_damaged_store.py`.
