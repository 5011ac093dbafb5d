# Tiles stayed missing although their owner held them again

## Symptom
The independent audit of random jobs and the independent test of the disks both found it. A satellite's directory was absent for
a few epochs and then put back. Without an archive its tiles stayed missing, also after `resume`, and it never trained again.

## Cause
Only a handoff or a former owner's copy cleared `is_missing`. `recoverable_tile_count` looked only at former owners too.

## Fix
A plan marks the owner's missing tiles `RECLAIMABLE`, as it does a former owner's copies. The owner offers those that it holds,
with a receipt, and the commit returns them. `recoverable_tile_count` counts a copy in any final store.

A job that had lost every tile ended as `infeasible` before any satellite could offer one, and so did each `resume`. It now polls
the satellites first.

The leader could have inferred the found tiles from a shorter list of losses. That needs no rows, but fails with a truncated
report, and leaves `check` without a receipt.

## Cost
One more row in the plan for each missing range.

## Test
`test_tiles_count_again_once_their_owner_holds_them` and `test_job_that_has_lost_every_tile_continues_once_the_disks_are_back` in
`tests/protocol/state/test_last_copies.py`, and `test_resume_finds_the_tiles_of_a_directory_that_was_put_back` in
`tests/end_to_end/disk_faults/test_final_tiles.py`.
