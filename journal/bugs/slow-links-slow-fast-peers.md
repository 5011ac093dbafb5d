# One satellite's slow crosslinks excluded its fast peers

## Symptom
The independent test of the core found it. Five satellites had a 2 Gbit/s mesh, and a sixth 2 Mbit/s links to them. The leader
trained alone, or rounds took ten times as long.

## Cause
The tree search added the tensor's time at the lower quartile of all links to every label, 400 s here, so no peer seemed reachable
in time.

## Fix
The bounds hold for any pace per node. If the search leaves nodes out and some links are over four times as fast as that quartile,
it runs again with each such node's fastest incoming link, and takes the larger tree. With fixed samples and 20 Mbit/s links the
job takes 165 s, as without them; with `auto`, 149 s at 2 Mbit/s against 140 s.

Using those paces always was rejected by reasoning: a path that alternates between slow and fast links would be bounded as
store-and-forward.

## Cost
A second tree search, only in meshes whose rates differ over fourfold.

## Test
`test_slow_links_of_one_satellite_do_not_delay_its_fast_peers` in `tests/planning/test_slow_resources.py`.
