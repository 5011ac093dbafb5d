# A lost tile of the ground does not return from its sender's copy (open)

**Found by** the fault check.

**Symptom.** In a job without `ground.archive`, 2 of 16 destroyed tiles of the ground were still intact on a satellite. The summary counted all 16 as
missing and none as recoverable, and `resume` returned none.

**Cause.** A tile returns only after a commit has marked it as missing, and no commit can record a loss of the ground. `count_missing_tiles` therefore
looks for copies before it adds the ground's lost tiles.

**Not fixed.** It needs the change of the rules of ownership that [the verification of the ground's tiles](ground-tiles-not-verified.md) left out.
The fault check's mode `mode-ground-no-archive` destroys only files without such a copy, so it does not cover this case.

**Test.** `test_lost_tile_of_the_ground_is_recoverable_from_a_satellite` in `tests/known_issues/test_lost_ground_tiles.py` is expected to fail.
