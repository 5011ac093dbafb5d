# A store kept a tile that its own repair had read as corrupt

**Found by** two simulator seeds: 7000002 at 7aef3d7d, and seed 24 with an unmerged change to the journal's scrub.
Both gave `tile-lost`: "satellite 5 had no disk fault, but lost 1 tiles". Seeds 9042102 and 14042054 at e1877450 had the same cause, and these two and the first pass at their commits with this fix alone.
Seed 7000107 at 377bc6f2 was suspected too, but it fails only the bound of 60 epochs.

**Cause.** After it has found a corrupt reference, a store reads all of segment 0 to look for lost sectors. It ignored every other corrupt reference in that read. A bit that had flipped since the
verification therefore went unreported: the `Recovered` event listed its tile, and used up the simulator's record of the fault. Two epochs later a read set the tile aside, without a fault to explain that.
The same held for the two reads of a segment that is indexed in place.

The first guess blamed an event without `has_bad_tiles`. The simulator never sets that field. A real store does, so on real disks the loss was only reported late.

| Option | Verdict |
|---|---|
| Let a recorded fault excuse all losses until the next restart | It loosens `check`: one flipped bit would hide a missing sync for many epochs. |
| Verify segment 0 again after each attempt to repair it | One more read, and a read outage would set all of its tiles aside instead of the requested ones. |
| **Set aside what the repair has read as corrupt** | Chosen. |

**Fix.** `repair_references` returns the corrupt references outside of the lost sectors, and the store sets their tiles aside in the same event. A segment that is indexed in place is verified after it has been read again.

**Cost.** No further read for segment 0. One more read of a segment that is indexed in place, for each plan while it has unindexed records. That needs a lost journal and a full disk.

**Tests.** `test_reference_that_is_corrupted_during_a_repair_is_set_aside` in `tests/storage/test_tile_references.py`, and
`test_tile_that_is_corrupted_while_its_segment_is_indexed_again_is_set_aside` in `tests/storage/test_damaged_store.py`.
