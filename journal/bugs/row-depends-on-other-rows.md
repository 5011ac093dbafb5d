# An image's satellite and time depended on other rows

## Symptom
The independent tests of the inputs, the modes and the leads found four cases:

| Input | Result |
|---|---|
| One row is captured after 30 days | The first version came at 13,525 s instead of about 20 s, or the job never trained. |
| One row is captured after 14 days | The tile counts of 13 of 16 satellites changed. |
| A negative `capture_time_s` | The image went to a satellite that passed up to eight hours later. |
| A geostationary relay in the fleet | A satellite got 81 of the 180 images on its own track. |

## Cause
Three grids were scaled to an extreme of the input. The imaging plan had 49 even knots up to the last capture. The slots of the
placement grew to 1/300 of the last time, which was also clipped at 0. And the tracks were sampled over the fleet's longest period.

## Fix
A manifest's imaging plan now has two knots for each occupied cell of a fixed geometric grid, so each capture lies within 10% of its
own time. Slots are always 300 s, and may be negative. An orbit has the fleet's shortest period. The first version now comes at 18 s
with or without the late row, and the satellite gets 178 of its 180 images.

Fixed slots need up to one search for each row. A search therefore first computes every 20th point of the tracks, and then only the
segments that may come near an image. The slots are spread over worker processes.

## Other options
- Knots at quantiles bound the error of the count, but not of the time: one interval still spans the gap between two bursts.
- Each satellite's own period would need other sample times for each track, and a far satellite's coarse track would compete.
- Drawn captures keep their even knots, because they are even.

## Cost
Placing 5,000 rows on four busy cores took 3.0 s instead of 4.0 s with 16 satellites and a year of captures, and 26 s instead of 48 s with
400 satellites and a day of them (one run each). The time now grows with the number of occupied slots, which was at most 300.

The independent test of the fix reported 25 s instead of 2 s for `validate` of 2,700 rows with distinct negative times and 600 satellites.
Those rows had shared the one search at time 0, which was the bug. Each search computes 36 points of every track, and was not made faster.

At most 390 knots instead of 49 in `profile.json`. In a fleet whose periods differ, a few images go to another satellite than before.
With six OneWeb satellites and 100 images, two tile counts changed by one. A stored run keeps its placement and plan.

## Test
`tests/datasets/test_row_placement.py`.
