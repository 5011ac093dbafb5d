# The results omitted the handoffs after the target

## Symptom
The independent audit of random jobs found it. The log had 599 handoffs, but `transfers.csv` and `moved_tile_count` had 546.

## Cause
An epoch that polls after the target also completes the open transfers. The tables dropped its moves on purpose, and `check`
applied the same filter, but the manual defines both as the handoffs.

## Fix
`transfers.csv`, `moved_tile_count`, `moved_after_first_round_tile_count` and `moved_bits` cover the whole committed chain, so the table
gives the final placement. `check` applies the old rule to summaries of format versions 1 to 3. `rounds.csv` still has the count at
each version, and no time or energy to the target changes.

## Cost
None.

## Test
`test_results_count_the_handoffs_of_the_epochs_after_the_target` in `tests/end_to_end/disk_faults/test_final_tiles.py`.
