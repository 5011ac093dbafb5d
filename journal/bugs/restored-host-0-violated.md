# `check` said `violated` after host 0 was restored from a backup

## Symptom
The independent test of the operator's tools restored host 0 from a copy of the stopped job, which had gone on since.
The job ended normally, and `check` reported about 300 violations.

## Cause
The copy's last history file ends with `HostStopped`, and the next one is lost as a whole. On host 0, only an unstopped
file began a gap.

## Fix
With several hosts, two files of host 0 have a gap between them if the job demonstrably went on: an epoch is skipped, or
a term has no `Elected` event. The gap includes both ends, since the lost start may have run them. Tiles that the older
stores lack are then an unverified `tile-lost`.

## Other options
A gap after every stopped file would excuse absent evidence at each ordinary `resume`.

## Cost
If host 0 was merely stopped while the others went on, the two adjacent epochs count as a gap too. A lost start that
skipped neither an epoch nor a term left no trace ([the later fix](lost-start-of-host-0-violated.md)).

## Test
`test_start_of_host_0_that_a_restored_backup_lacks_is_a_gap` and the test after it in `tests/checker/test_verdicts.py`.
