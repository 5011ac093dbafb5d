# A scheduled `full_disk` gave one seed several results

## Symptom
The independent test of the fixes found it. Without an archive, six runs of one seed gave up to four different models.

## Cause
A chunk meets the fault by its mission time, but streams arrive in wall-clock order. A failed append removed the staged segment, and
an earlier-dated chunk that arrived later began a new one. Since stores salvage such segments, their contents changed later plans.

## Fix
`FaultGate` refuses a chunk that completes after the fault has begun, so the store keeps exactly the earlier chunks. Keeping the
staged segment after any failed append was rejected: on a disk that is really full, its removal frees the space for the journal.

## Cost
Results with `full_disk` may change.

## Test
`tests/protocol/satellite/test_storage_limits.py`.
