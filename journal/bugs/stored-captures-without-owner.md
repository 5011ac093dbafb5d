# A stored capture counted as skipped or missed

## Symptom
The independent test of open leads showed both cases on real processes. `check` passed both runs.

| Case | Result |
|---|---|
| A link fails before a report, and a segment file is then deleted | 51 of 300 captures counted as skipped, although no store was full. |
| An abandoned fork moves captures, and their origin is wiped | 175 intact tiles stayed on other satellites without an owner, and counted as missed. |

## Cause
A report named only the captures that the store still held. The satellite guessed the fate of all others from the scheduled faults, because the only record of what it
had stored was the store itself. A capture that no commit names has no owner, so neither the archive nor a copy could bring it back.

## Options

| Option | Verdict |
|---|---|
| Store an absent capture again | It undoes a scheduled fault, and cannot tell a skipped capture from a destroyed one. It stays for a store that has really lost its whole journal. |
| Let a satellite adopt its copy of an unowned tile | The leader does not know a tile's capture number, so it cannot tell whether the origin will still report it. It also does nothing for the first case. |
| Count every capture before a disk fault as lost, up to the capacity | It needs no state, but the capacity then is unknown, and the archive would restore images that were never stored. |
| Keep the stored ranges in the account | A wipe destroys them. |
| **Keep the stored and skipped ids outside the store** | Chosen. Like the gauge, the camera's log survives a disk fault. |

## Fix
`CaptureLog` has the ids that a satellite has stored or skipped. A report names every stored capture, held or not. The next report lists the absent ones as lost, so
no entry has a new field, and the existing rules return them from a copy or from the archive. A lost capture keeps its storage. A skip before a disk fault stays a skip.

With an archive, one kind of stored capture still counts as skipped: one that has taken the storage of its chain's missing tiles, whose store is therefore full.
See [captures-take-storage-of-missing-tiles.md](captures-take-storage-of-missing-tiles.md). The captures of a satellite that never reports again count as unreported, even if another one has a copy.

The checker and the simulator had excused both cases:

| Rule | Before | Now |
|---|---|---|
| A stored capture is absent from the report that covers it | Not checked | `capture-dropped` |
| A skip after damage to the store | Excused | Only a full store or a gap excuses it. |
| A miss before `corrupt_disk` or a stale disk | Excused at any age | Only during the outage, or within the age of the copy |
| A miss after a gap in the history of any host | Excused | The faults in the log must explain it, or the verdict is `incomplete`. |
| A satellite deletes a capture | Excused if any later commit has it | A commit must precede the deletion. |
| An unowned tile in a store of the simulator | Any | Only the satellite's own unreported captures |

The first three apply to runs that began in format 9.

## Cost
One small file for each satellite in `cameras/`, and two syncs for each plan that finds new captures. A job without captures has neither.
A plan can ask for a lost capture in the one epoch between the two reports.

## Test
`test_a_capture_that_a_fault_destroys_before_its_report_is_lost` and the three tests after it in `tests/protocol/satellite/test_capture.py`.
