# `check` failed a killed run that `resume --finish` had counted correctly

**Found by** the fault check.

**Symptom.** After SIGKILL, one corrupt tile and `resume --finish`, the summary counted the tile as missing, but `check` reported `final-store-incomplete`. With a plain `resume`, the verdict is `incomplete`.

**Cause.** After a gap in the history, damage and a missing sync leave the same evidence, so a restart that finds it counts as unverified. `--finish` restarts no satellite. Its only evidence
is the final inventory, which the checker ignored after a gap.

| Option | Verdict |
|---|---|
| Let the inventory excuse the tile, as without a gap | A missing sync would pass. |
| Restart the satellites for `--finish` | It must also work for a job that cannot run. |
| **Count what the inventory lacks as unverified** | Chosen. It is the rule for a restart, with the same evidence. |

**Fix.** The verdict is `incomplete`. A tile is still a violation if the inventory shows no damage, or had the tile.

**Cost.** None.

**Test.** `test_check_accepts_a_counted_corrupt_tile_of_a_killed_and_finished_run` in `tests/end_to_end/disk_faults/test_final_tiles.py`. It also damages a tile after the inventory, which must fail.
