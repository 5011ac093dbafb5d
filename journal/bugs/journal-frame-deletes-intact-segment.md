# One journal bit made recovery delete an intact segment

## Symptom
It was a known issue, which the independent audit reproduced. One bit of an `added` frame changed while the job was stopped.
`resume` unlinked the segment, and 106 tiles stayed missing.

## Cause
Recovery took every segment without a record for an interrupted write.

## Fix
A record's checksum is `(id + 1) * key + hash(pixels)` modulo 2^64 with an odd key, so the id can be solved for. A corrupt
record gives an id below 2^36 with a probability of 2^-28. At each plan the store identifies the tiles of such segments,
copies the unreleased ones to a new segment, and only then unlinks the old one. That stays for as long as it has an
unidentified record and the store may lack a tile. The final verification counts these tiles too.

## Other options
- Indexing the file in place needs no copy. But its sync may have failed, after which Linux still reads pages that it
  will never write.
- Indexing it during recovery would give a repeated epoch the tiles that its first execution had staged, so `resume`
  could change the result. The segment's number gives its epoch, and it waits for the next one.
- The first version remembered only in memory which tiles it had taken from a segment that stays. After a restart it took
  the released ones again, so the journal now has a `salvaged` record.
- What a killed execution has staged is a second copy in the repeated epoch. A scheduled `corrupt_disk` gives it the same
  damage, or it would save tiles that an uninterrupted run loses.
- A separate name for staged files would mark them as unconfirmed, but they may still be last copies.

One removal has no release: a segment that was never synced, when an append to it fails. Its sender still owns the
tiles, and on a full disk its bytes would block the journal, and so every plan, forever.

## Cost
The repair needs free space for one segment. Until it has that, the tiles count as missing. Without an archive, a segment
with an unidentified record stays for good, and is read at every plan.

## Test
`test_segment_whose_frame_is_lost_is_indexed_again` and the tests after it in `tests/storage/test_damaged_store.py`.
