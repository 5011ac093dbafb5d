# A station measured a link before it slowed down

## Symptom
The fault check's pair of `downlink` and `slow_link` failed `check` with `unreported-knowledge`. A commit at 1.1 s named a factor
that began at 4.1 s.

## Cause
Each station measured every hop of the plan at that hop's end. Downlinks of tiles outlast their epoch, so the ground learned later
rates, and planned with them.

## Fix
Only the hops that end by the epoch's deadline are measured.

## Test
`tests/execution/test_slow_fleet.py`.
