# `check` blames a store for a segment that a disk fault had removed

**Found by** simulator seed 5700419 at commit 0f584de. It was not repeated on real processes. **Open.**

**Cause.** Satellite 4 synced segment 3000, and then restarted on an older disk without it. In the same epoch it began a new segment under that number, could not append to
it, and removed it. `checker/segments.py` still held the first segment's tiles, and reported `removed-unreleased-tile`. The store lost nothing.

**To try.** A recovery could name all segment files that it finds. Its `segments` alone do not suffice, because they omit the unindexed ones.

**Test.** `tests/known_issues/test_segment_check.py`.

## A second false alarm

Seed 6700697 fails with "deleted the last copy". The owner began epoch 5 on an empty disk, got an older disk with the tiles back, and verified them before its
report. The release was therefore right, and the owner still had the tiles at the deletion. The simulator samples a disk only at a debit or a receipt, so it misses the
verification at a report. Its rule is unchanged.
