# Captures took the storage of missing tiles

**Found by** capture seed 12000139 of the simulator.

**Symptom.** A satellite owned 35 tiles in a store for 24. The ground planned the restoration of the 11 missing ones until the horizon.

**Cause.** A satellite reserves storage for the missing tiles that its plan lists. It had reported 11 captures to one fork, and was then wiped.
The next plan came from a fork without that report, so the satellite filled their storage with 14 new captures. The first fork was then committed,
and the satellite reported the new captures to it as well.

| Option | Verdict |
|---|---|
| Reserve storage for every capture that the ground's chain does not cover | A wiped satellite cannot know which ones it had stored. It would skip new images for tiles that no chain has. |
| Stop awaiting a restoration that cannot fit | The job would end sooner, but with missing tiles and exit status 4. |
| **Give no chain more tiles than the store can hold** | Chosen. The plan states what the chain owns, so the report can keep this invariant whatever happened before. |

**Fix.** A report skips the newest captures that exceed the storage. These are exactly the ones that the satellite would have skipped had it known.
They stay pinned until the ground has committed past that report, because another fork may own them. Without an archive nothing is restored, so nothing is skipped.

The invariant also covers a second cause, which seed 12000027 showed. A segment of captures was set aside as unreadable, a received tile took its
storage, and the segment came back. The satellite then owned 25 tiles in a store for 24.

**Tests.** `test_captures_give_back_the_storage_of_missing_tiles` in `tests/protocol/satellite/test_capture.py`. Every capture seed now asserts the invariant.
