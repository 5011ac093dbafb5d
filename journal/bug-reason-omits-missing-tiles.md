# Open: `reason` can count fewer missing tiles than the rest of the summary

**Found by** the independent test of the fixes. It said "0 missing tiles" beside 215 in `missing_tile_counts`.

**Cause.** The leader writes the reason from the reported losses, before the stores are verified. `missing_tile_counts` is right.

**Not fixed.** No fix was attempted.

**Test.** `tests/known_issues/test_summary_reason.py`, an expected failure.
