# `check` said `violated` after a power loss and a lost journal

## Symptom
The independent test of the fixes found it. A power loss took the history's first `Stored` events, and a satellite's journal was deleted.
`check` reported `tile-lost`, although the next plan salvaged every tile.

## Cause
The evidence of a damaged journal is that it is shorter than its last recorded size. The gap hid the events with that size.

## Fix
After a gap, the absence of tiles that the history has never shown in the store is unverified, as it already was with a shorter
journal. A loss of recorded tiles without evidence stays a violation.

## Cost
None at run time.

## Test
`test_lost_tail_may_hide_that_the_journal_was_longer` and the test after it in `tests/checker/history/test_gaps.py`.
