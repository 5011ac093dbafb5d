# `moved_bits` counted a rerouted tile on its first route

**Found by** the independent tests of the core and of the clients. A link closed after 53% of a tile, and the rest took three hops.
The summary had 2.16e8 bits, but the links carried 4.19e8.

**Cause.** It summed `transfers.csv`, which has the hop count of a transfer's first span.

**Fix.** Each fragment counts with its own route (`RouteLengths` in `records/transfers.py`). The tables count whole tiles, and keep the first route.
The same test found `move_energy_wh` 47% above the hops of the tiles that were handed off. That energy is really spent, on moves that did not complete, and the manual now says so.

**Cost.** For a summary of format 5 or earlier, `check` accepts the result of either rule.

**Test.** `tests/results/test_summary_traffic.py`.
