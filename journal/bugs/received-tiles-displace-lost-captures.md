# A stored capture counted as skipped, because received tiles had taken its storage (partly fixed)

**Found by** a search of the simulator's capture seeds for [the one kind of stored capture that still counted as skipped](stored-captures-without-owner.md).

**Symptom.** With an archive, a report omits the newest captures if the satellite would otherwise own more tiles than its store can hold. That happened in 3 of 71 seeds with an archive and small stores.
In two of them, 1 and 5 stored captures ended without an owner, and counted as skipped.

**Cause of the five.** A wipe had destroyed captures that no commit covered yet. New captures left their storage free, but received tiles did not.

**Fix.** A receiver also reserves the storage of those captures. It refuses the surplus tiles, which stay with their sender. That needs no sync and no change of the format.

**Still open.** In the other seed, the store held 25 tiles in room for 24, and the camera's log did not list the omitted capture. A plan of another fork can also hide missing tiles from the satellite, as in the expected failure.
The committed chain then has more tiles than the store can hold, so some must be absent:

| Option | Verdict |
|---|---|
| Report every stored capture | Tried in a job like the expected failure's. It had 5 skips less, but 5 tiles of the archive stayed missing for lack of storage. That is [an earlier bug](captures-take-storage-of-missing-tiles.md). |
| Leave the surplus unreported | All later captures would be unreported too, since a report covers consecutive numbers. Not tried. |
| Keep the receipts of undecided forks outside the store, and reserve their storage | It would prevent the case of the forks, for a sync with each receipt and a new rule for skips in `check`. Not built. |

**Why the third option was not built on a second look.** It keeps no further image. Once the chain owns more tiles than the store can hold, some tile must be absent, so only prevention is left.
To prevent that, the satellite must skip the same captures at once, and it must do so whichever fork wins. Today it loses them only if the fork with the missing tiles wins, and the summary then has the counts of a satellite that had known.
So prevention would make the word "skipped" exact by skipping more images. What would help is to restore a missing tile to another satellite that has room, which changes the rules of ownership, or a separate count of the discarded captures.

**Tests.** `test_received_tiles_do_not_take_the_storage_of_lost_captures` in `tests/protocol/satellite/test_capture.py`. `tests/known_issues/test_skipped_captures.py` is still expected to fail.
