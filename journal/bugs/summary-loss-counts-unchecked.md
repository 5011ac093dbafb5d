# `check` passed a summary that denied restored tiles

## Symptom
The independent test of the checker set `restored_tile_count`, `fault_count`, `missed_update_count` and `term_count` to
other values, and `check` passed.

## Cause
`check_summary` recomputed none of them.

## Fix
It derives these, and `failed_round_count`, `silenced_count`, `amendment_count` and `unscheduled_fault_count`, from the
log and the history. Three are intervals. `missed_update_count` may include satellites that have lost tiles.
`unscheduled_fault_count` also counts damaged stores. `fault_count` may include events after a hole in the history.

## Failed attempt
The first version took each round from its commit, of which the checker drops the model. Every round of a ground leader
then counted as failed.

## Cost
None measurable.

## Test
`test_edited_count_of_faults_or_losses_fails` in `tests/checker/test_verdicts.py`.
