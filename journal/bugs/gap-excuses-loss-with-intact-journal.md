# A gap in the history excused a loss although the journal was intact

## Symptom
A tester found it in the fix of `lost-journal-after-gap-violated.md`. After a gap, `check` called every loss of unrecorded tiles
unverified. Before that fix it reported `tile-lost`.

## Cause
The only evidence of a truncated journal was its size, and the gap hides the size to compare it with. So the fix assumed a truncation.

## Fix
`Recovered` now names the epoch of the journal's last account. A journal without bad frames has every record of the earlier epochs,
so the loss of a tile that arrived in one of them is a violation again. It stays unverified if the tile arrived in that epoch or
later: a truncation and a missing sync then leave the same file. Histories of formats 1 to 3 lack the epoch, and stay unverified too.

Excusing only an empty journal was rejected, because a truncated one would give the false violation again.

## Cost
One integer in each `Recovered` event.

## Test
`test_loss_of_unrecorded_tiles_is_a_violation_if_the_journal_covers_their_epoch` in `tests/checker/history/test_gaps.py` has both sides.
`test_recovery_records_the_last_epoch_of_the_journal` in `tests/storage/test_damaged_store.py` tests the event.
