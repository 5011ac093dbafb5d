# A corruption during a store's repair fails `check` (open)

**Found by** two simulator seeds, each on code whose order of events has since changed: seed 7000002 at 7aef3d7d, and seed 24 with an unmerged change to the journal's scrub.
Both give `tile-lost`: "satellite 5 had no disk fault, but lost 1 tiles". To repeat the first, run `python -m orbital_rebalancer.simulation --seeds 7000002-7000002` at that commit.

**Cause, as far as the second was traced.** A bit of segment 0 rots while `_repair_references` reads it, in the recovery from an earlier corruption. The store drops the tile two epochs later,
in a `Recovered` event without `has_bad_tiles`, which the checker does not accept as evidence of damage. The tile is then restored. The first seed was not traced.

No fix has been tried, and no seed is known to fail on the present code.
