# A store removed an intact segment although its replacement had failed verification

**Found by** the independent test of the fixes. A segment read as corrupt and was restored. It then read intact again, the new copy was corrupted,
and the journal was truncated. [The repair's new order](journal-repair-removes-new-copy.md) had widened the window.

**Cause.** A segment was removed once the index had a newer copy of each of its tiles, even if that copy was set aside.

**Fix.** Such a file stays. The next plan indexes its intact tiles again, and then removes it (`storage/tile_store.py`).

**Cost.** The file occupies the disk for as long as one of the store's tiles is missing.

**Test.** `test_superseded_segment_stays_while_its_new_copy_is_corrupt` in `tests/storage/test_damaged_store.py`.
