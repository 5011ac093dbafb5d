# A user's algorithm that flips tiles was refused under P3

## Symptom
The independent test of the clients found it. A client that made one pass and mirrored half of its batches exited 2 with "computes a second gradient".

## Cause
Tiles were identified by their pixels, and the mirror image of one tile can equal another tile of the sample.

## Fix
A tile's hash is the same for its eight orientations.

## Failed attempts
None.

## Cost
Eight hashes for each tile, in a user's algorithm only.

## Test
`test_tile_may_be_flipped_or_rotated_into_another_tile` in `tests/training/algorithms/test_metering.py`.
