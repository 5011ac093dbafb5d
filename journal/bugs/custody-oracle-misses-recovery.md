# The simulator called a correct release the deletion of a last copy

**Found by** simulator seed 6700697 at commit 0f584de.

**Cause.** The owner began epoch 5 on an empty disk, got an older disk with the tiles back, and verified them before its report. The release was therefore right, and the
owner still had the tiles at the deletion. The simulator read a disk only at a debit or a receipt, so it missed that recovery.

**Fix.** The tiles of a recovery count as intact for an epoch if their bytes are on the disk both at the recovery and when the satellite sends on that epoch's reduce hop.
A recovery after the report therefore excuses nothing. The product is unchanged.

**Test.** The seed in `tests/simulation/test_custody_seeds.py`. The seeded bug in that file, a report without verification, still fails the simulator.
