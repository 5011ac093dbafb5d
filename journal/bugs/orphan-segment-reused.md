# After a restart, a store confirmed tiles that it wrote at wrong offsets

## Symptom
The independent test of the disks found it. With a `lost+found` in each satellite's directory, a kill during a transfer
and `resume` lost 54 to 193 tiles after their handoff.

## Cause
Recovery unlinked every unknown name, and stopped at the first failure, so a staged segment survived. The next number
came only from the journal. New records were appended after the old ones, while the index started at position 0.

## Fix
- A new number exceeds every file and record, and is at least 1000 times the epoch. So it is new even after a wipe,
  and the name bounds the epoch in which the tiles arrived.
- The store lists only the names that it writes itself, and leaves all others alone.
- After its sync, a segment is read back. The store confirms it only if it has exactly the expected tiles, in order.

## Other options
`max(next number, epoch)` drifts ahead of the epoch with every extra segment, which would delay indexing a segment again.

## Cost
Storing 20,000 tiles of 3,080 bytes took 0.070, 0.089 and 0.085 s of CPU time before, and 0.180, 0.209 and 0.181 s after
(alternating, on a loaded machine). That is 5 microseconds per moved tile. Segment numbers are no longer consecutive.

## Test
`test_segment_number_is_never_reused`, `test_files_of_other_programs_stay_and_may_change` and
`test_segment_that_reads_back_other_bytes_is_not_confirmed` in `tests/storage/test_damaged_store.py`.
