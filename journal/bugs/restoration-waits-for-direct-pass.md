# A restoration stopped the training for minutes, to wait for a direct pass

**Found by** the independent test of the modes, with nearly empty batteries. It was reproduced with eight satellites, a leader in orbit, a horizon of 600 s and 100 tiles wiped at 20 s.
One epoch lasted from 43 s to 546 s, and its first hop began at 430 s.

**Cause.** The router weighs a link by the tiles that it can carry, and ignores when it opens. If the batteries limit all links alike, the route with the fewest hops wins, even if it is a pass
at the end of the epoch. The epoch was then [shortened only to the end of its last transfer](long-epochs-slow-restoration.md). Full batteries had a milder form of it, since few routes were used at once.

| Option | Verdict |
|---|---|
| Plan again for twice the uplink time of the tiles that fit | The first restoration took 77 s, but the second one 421 s, which is within that bound. |
| Halve the epoch while it carries nearly as much | With 0.3 Wh to spare, the long plan had 1 tile and its half had less, so the job still idled for 557 s. Only a short epoch splits tiles finely enough. |
| **Both, and accept fewer tiles if the epoch would mostly wait** | Chosen. |

**Fix.** `_schedule_shortest` repeats the plan for the lesser of those two times, for as long as that helps. The last two rows were not used to choose the rule.

| Seed, initial Wh, income in Wh per orbit | Longest time without a round | Rounds | Restored tiles |
|---|---|---|---|
| 0, 48.3, 60 | 557 s → 35 s | 5 → 28 | 1 → 12 |
| 0, 49.2, 140 | 512 s → 43 s | 6 → 65 | 100 → 100 |
| 0, the defaults | 327 s → 81 s | 33 → 63 | 100 → 100 |
| 3, 48.6, 80 | 472 s → 22 s | 6 → 45 | 100 → 44 |
| 5, 50, 60 | 543 s → 58 s | 6 → 54 | 73 → 100 |

**Cost.** One more plan for an epoch of restoration, and another for each time that it is shortened. A fleet without spare energy now spends it on rounds between the restorations,
so fewer tiles can be back at the horizon, as in the fourth row.

**A related case** was simulator seed 14542030. All owners of a missing class were silent, so an epoch could only probe them, but it took the 92 s of their uplinks. While the training waits, such an epoch now takes 30 s, unless it then has fewer hops.

**Tests.** `test_restoration_with_little_energy_does_not_wait_for_a_direct_pass` in `tests/runs/test_restoration_between_leases.py`, and
`test_training_does_not_wait_for_the_uplink_time_of_a_silent_owner` in `tests/protocol/ground/test_relayed_restoration.py`.
