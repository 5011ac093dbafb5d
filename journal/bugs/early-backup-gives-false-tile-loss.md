# A backup of host 0 from before epoch 1 gave a false `tile-lost`

**Found by** the independent test of the operator's tools. It restored that backup in round 12. The ground restored every tile, and `check` said `violated`.

**Cause.** A history file without an epoch took the first epoch of the next file, even across a gap. Its stores were then required to hold tiles that arrived later.

**Fix.** If a gap follows such a file and none precedes it, the epoch of the previous file applies (`checker/history/events.py`). The loss is then unverified.

**Cost.** None.

**Test.** `test_file_that_ends_before_epoch_1_needs_only_the_initial_tiles` in `tests/checker/history/test_gaps.py`.
