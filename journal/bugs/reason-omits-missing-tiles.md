# `reason` and the final label mix omitted missing tiles

**Found by** the independent test of the fixes. `reason` said "0 missing tiles" beside 215 in `missing_tile_counts`, and
`label-mix.csv` counted such tiles as held.

**Cause.** Both followed the log, which has only the reported losses. The stores are verified after its last entry.

**Fix.** Both use the final ownership from which `missing_tile_counts` follows (`results/missing_tiles.py`). The summary replaces the count in
the logged reason, and a plain "target reached" gains one. The log's `finish` entry is unchanged.

**Rejected.** An appended sentence would leave "0 missing tiles" in the same reason.

**Cost.** None.

**Tests.** `tests/results/test_missing_tiles.py`.
