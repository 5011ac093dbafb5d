# A capture that a fault destroyed counted as skipped

## Symptom
Under random faults, a job with nearly empty stores had a `skipped_capture_count` of 1 to 6, which means a full store.

## Cause
`corrupt_disk` can damage a capture that is stored but not yet reported. So can a stale disk, whose copy can be older than `duration_s`. A report counted an absent capture as missed only
if it fell into an outage or onto a replaced disk, and all others as skipped.

## Fix
An absent capture that precedes one of these faults is missed, as after `wipe_disk`. Which tiles are stored does not change.

## Cost
If the store was also full before that fault, the unreported captures that it skipped count as missed too.

## Test
`test_a_capture_that_a_fault_destroys_before_its_report_is_missed` in `tests/protocol/satellite/test_capture.py`.

## Later
Such a capture now counts as lost, and that test is replaced. See [stored-captures-without-owner.md](stored-captures-without-owner.md).
