# A lost journal cost intact tiles on a disk without space for a copy

## Symptom
The independent test of the fixes found it. A satellite's file system was 80% full and its journal was deleted. It trained without 151
intact tiles, and every `resume` exited 4.

## Cause
A store indexed a segment without a journal record only by copying it, which failed with ENOSPC at every plan.

## Fix
After ENOSPC or EDQUOT, the store indexes the segment in place. It first writes the same bytes again, because a sync of that file may
have failed, and Linux then reads pages that no later sync writes. A segment on a copy-on-write file system still needs the space.
So did one with a corrupt or released record, until [a later fix](corrupt-record-blocks-in-place-index.md).

## Cost
None unless a copy fails.

## Test
`test_segment_without_space_for_a_copy_is_indexed_in_place` and
`test_segment_whose_sync_has_failed_is_durable_once_it_is_indexed_in_place` in `tests/storage/test_damaged_store.py`.
