# `check` blamed a store for a segment that a disk fault had removed

**Found by** simulator seed 5700419 at commit 0f584de. It was not repeated on real processes.

**Cause.** Satellite 4 synced segment 3000, and then restarted on an older disk without it. In the same epoch it began a new segment under that number, could not append to
it, and removed it. `checker/tiles/segments.py` still held the first segment's tiles, and reported `removed-unreleased-tile`. The store lost nothing.

**Fix.** `SegmentFiles` knows which segment it has allocated and not yet synced, and records that segment's removal with empty `intact_ranges`. `check` is unchanged, so a
history that was recorded before the fix keeps its false violation. There is no cost.

**Rejected.** A recovery could name all segment files that it finds, but a disk that is replaced under a running process frees a number without a recovery. The store could
declare its own aborts, but then `check` would miss a store that aborts a synced segment.

**Tests.** `tests/checker/tiles/test_segment_check.py`, and the seed in `tests/simulation/test_custody_seeds.py`.
