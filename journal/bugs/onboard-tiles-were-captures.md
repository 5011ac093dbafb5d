# Tiles that were on board at the start were treated as captures

## Symptom
The independent test of the inputs found it. If one row of a manifest had a capture time, a pause at time 0 destroyed the 135 on-board
tiles of six satellites, which counted as missed. And 199 on-board tiles that exceeded their stores counted as skipped, instead of exit 2.

## Cause
A job had either only initial tiles or only captures, so an empty `capture_time_s` became a capture at time 0.

## Fix
A job may now have both. The on-board tiles keep the first ids of their satellite and class, and the first numbers. They are
provisioned before the job, and `Genesis.initial_ranges` gives them their owners. Every chain's captures start after them. They must fit
into their store, and a disk fault loses them like any other initial tile.

## Other options
Exempting time 0 from outages would have passed both reproductions. But the tiles would still have had no owner before the first report,
and a disk that was wiped before the first plan would have got them back for nothing.

## Cost
Format 9 has `Genesis.initial_ranges`, `CaptureSchedule.onboard_counts` and one more file in `inputs/`, only for such jobs. A stored run
of format 8 lacks them, and continues with its captures at time 0. The leader now knows the labels of the on-board tiles from the start.

## Test
`tests/protocol/satellite/test_onboard_tiles.py`. In addition, 107 capture seeds of the simulator passed with the first 30% of each
satellite's images on board.

## The checker trusted the new field
The independent test of the fix read that `check` never compared `Genesis.initial_ranges` with the schedule. It passed a job that started
with a tile before its capture, and one that captured a satellite's on-board tiles. `checker/tiles/initial_tiles.py` now derives the initial
tiles from the capture times, and compares the ranges and both arrays of counts with them. Both cases are seeded bugs in the test file.
A schedule without `onboard_counts` must have no initial tiles. Its times of 0 are accepted as captures, as format 8 stored them.
