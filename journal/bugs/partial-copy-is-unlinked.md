# A satellite unlinked a segment while it was being copied back

## Symptom
The independent test of the fixes found it. An operator moved a satellite's files back from a slow source, with a segment before the journal.
Up to 141 of its 151 tiles were lost, and the writer got no error.

## Cause
The store took the size of an unindexed segment as final. It salvaged the records so far and unlinked the file, and the writer
filled the unlinked inode. An empty file and a partial last record passed as fully identified.

## Fix
An unindexed segment stays while the store lacks any tile that its plan lists, including the missing ones. A partial last record and
an empty file count as unidentified records. Checking only for a partial record would not do, since a copy can pause at a record's end.

## Cost
Such a segment is read at every plan while a tile is missing. Without an archive, a segment that a power loss has torn inside a
record stays for good, like one with a corrupt record.

## Test
`test_segment_stays_while_it_is_copied_back` in `tests/storage/test_damaged_store.py`.
