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

## Failures of this fix
The independent test of the inputs found two cases, and its review found that the checker had become looser.

| Case | Cause | Before | After |
|---|---|---|---|
| `cameras/` cannot be written | The error was swallowed, and the account never counted the captures. | 1,600 unreported captures, no round and no message | The outcomes stay in memory, and the first error is printed and recorded. |
| A segment and `cameras/N` are lost, or the run began in format 8 | An absent log counted as empty, although the account had counted the captures. | 249 tiles and 51 skips | 300 tiles and no skip |

A capture that the account counts, but that is in neither the log nor a report, is now handled again, as after the loss of the whole journal. Counting it as lost was rejected:
without the log it may have been skipped, and the archive would restore an image that was never stored. The price is that such a capture is not counted as lost, and that one that was really
skipped is stored late if the store has room by then. A log that is out of date after a failed write is repaired in the same way. Each plan looks up its unreported captures in the log, which needs no sync.

| Rule of the checker | The first fix | Now |
|---|---|---|
| After a gap, a capture has no receipt, or is reported lost without damage | Passed, for every later capture | A violation. It is unverified only if the capture was due by the end of the gap, and no later event stores it before its report. |
| An unexplained skip beside an unexplained miss, after a gap | Unverified | A violation |

The tests are `test_a_destroyed_capture_is_not_skipped_without_the_capture_log`, the test after it, and `tests/checker/history/test_capture_gaps.py`.
