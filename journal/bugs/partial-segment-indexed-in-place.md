# Indexing in place lost the rest of a partly copied segment

## Symptom
A tester suspected it from the code, and a test of the store on real files confirmed it. The journal is lost, the disk has no space for
a copy, and another program is still copying a segment back. The store never held the tiles that arrived afterwards, and removed
them with the file once the first part was released. A segment that ended in a torn record was never indexed, although all its other tiles were intact.

## Cause
`_index_in_place` took the records that it saw for the whole file, and an indexed segment is neither read again nor kept after its
release. Its sync also required the file to end with the last tile.

## Fix
The journal marks a segment that is indexed in place. Any bytes may follow its tiles. If whole records do, each plan salvages them as
from a segment without a record. After its release, the file is also removed by that rule: only when no expected tile is absent.

The first attempt had no mark, and recognised these segments by a number that is older than their epoch. But that holds for every
received segment of formats 1 to 3. Refusing to index until all expected tiles are found fails as soon as two segments lack a record.

## Cost
One `stat` per plan for each such segment, and a read of it while it has further records. Tiles behind a corrupt or released record
needed the space for a copy until [a later fix](corrupt-record-blocks-in-place-index.md).

## Test
`test_rest_of_a_partly_copied_segment_survives_indexing_in_place` and `test_segment_without_space_for_a_copy_is_indexed_in_place` in
`tests/storage/test_damaged_store.py`.
