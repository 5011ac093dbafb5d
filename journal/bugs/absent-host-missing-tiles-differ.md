# The summary reported 0 missing tiles, and `check` 800

## Symptom
The independent test of the known issues found it. Host 0 returned after the job's end, without the inventories of two healthy hosts.

## Cause
Without an inventory, `check` counted all of a satellite's tiles as missing, and the summary only those of a silent one. Commit 05611d8
had changed the summary, and had deleted the assertion that both agree.

## Fix
The summary was right: a satellite that reported in the last epoch has not lost its tiles because its inventory is elsewhere. `check` now
counts as the summary does, and puts the other tiles into `unverified_tile_count`. Its verdict stays `incomplete`, because each such store
is still an unverified `final-store-incomplete`.

## Cost
None.

## Test
`test_host_0_that_returns_empty_after_the_end_reports_its_tiles` in `tests/end_to_end/disk_faults/test_data_loss.py` has the assertion again.
`test_absent_host_is_unverified` in `tests/checker/history/test_gaps.py` requires that every tile is either verified or unverified.

## Later
The reasoning was wrong for a satellite that gets no plan, and `destroyed-host-tiles-not-counted.md` reverses it.
