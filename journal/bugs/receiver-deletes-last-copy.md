# A receiver deleted the last intact copy of a tile

## Symptom
The independent audit of random jobs found it. Without an archive, a receiver synced 7 tiles and crashed before its receipt
left. The sender was wiped. At its next plan the receiver deleted the 7 tiles, and `check` said only `incomplete`.

## Cause
The sender's loss closed the transfer. The receiver's plan then did not list the tiles, and a satellite deleted whatever its
plan did not list. A lease, a takeover, a truncated receipt, an abandoned fork and an old disk leave such copies too.

## Fix
Without an archive, a satellite keeps an unlisted copy and reports it. The commit records it in `unlisted_copies`, and from then
on it is retained like a former owner's: it returns if the tile is missing, and is released once the owner has read the tile.
After a loss, a job that has reached its target awaits one report from every satellite.

Keeping the transfer open until the receiver reports would have fixed only this trigger. Deriving the possible copies from
the closed transfers would have missed other forks and old disks, of which the committed chain knows nothing.

## Cost
A surplus copy occupies storage for at least two more epochs. Commits and reports have a new field (format version 4). Which
staged tiles survive a kill now shows in the log, so `resume` depends on the store treating them alike with and without one.
One run of the resume test differed by 0.09 ms before the store did so; that this was the cause is an inference.

## Test
`test_receiver_without_a_receipt_keeps_the_tiles_that_their_sender_has_lost` and the two tests of old disks in
`tests/protocol/state/test_last_copies.py`. The seeded bug is `delete_copies_of_closed_transfers`.
