# Transfers that outlive an epoch

## Problem
A transfer had to fit between a satellite's plan and its report. With rounds of 1.7 s that window is
under half of the round. The planner lengthened rounds to make room (1.70 to 1.92 s), a 2.7 GB tile
(15 s on a link) could not move at all, and neither could satellites out of ground reach.

## Options
| Design | Why not |
|---|---|
| A fixed share of each link for tiles | Every model hop gets slower, so rounds get longer. |
| On-board priority queues, with no timetable | Best use of the links, but the leader's lookahead and the forecast would have to simulate every queue, queues wait on each other in cycles, and energy could not be debited for known times. |
| Bundles, stored and forwarded in fixed windows with slack | A window must survive an unknown model hop of 0.4 s, so windows are long, and ten hops take 20 s. |
| Hand off at every relay | One hop per commit. |
| **Keep the timetable, and reserve it span by span** | Chosen. |

Only the last was built. Each plan knows its own model hops, so it can reserve everything around them
up to its commit. Only satellites that leave ground reach need reservations beyond it. The commit
follows from the plan by arithmetic, so lookahead and forecast stay exact (a test compares them with
every commit).

Decisions inside it:
- **Fragments have addresses** (tile id x 65,536 + k). A partial tile then does not depend on its route,
  and may span contacts and stations. 1,024 fragments would have made one fragment of a 2.7 GB tile
  last 84 s on a 250 kbit/s uplink. Forwarding by fragment also removes a tile time per relay.
- **Safety rests on one epoch.** A receipt is rebuilt from the durable store for every report, and a
  commit uses only the receipts of its own epoch. Progress counters serve liveness only.
- **The plan says how far a receipt may go**, so no report tells of a tile that arrives after it.
- **Energy is debited at once**, and the prepaid part lowers the battery's capacity until it is drawn.
  Without that, a full battery would refund it.
- **A missed tick must not hang a peer.** A wiped sender forgets its reservation, while the receiver
  still waits. The tick names the plans that peers rely on, and the sender ends those that it lacks.

## Gains
Fault-free schedules of `examples/lab.toml`, seed 20, before and after, with nothing else changed.

| Case | Before | After |
|---|---|---|
| `shards`, kfac, `floor:100`: round | 1.92 s | 1.70 s, as with `none` |
| The same: tiles in 20 s | 40,068 | 102,787 |
| 2.7 GB tiles, `floor:2`, rounds of 1.7 s: tiles in 60 s | 0 | 3,693 |
| 2.7 GB tiles, `fixed_trainer`, `planned`: predicted progress in 300 s | 0.09 | 0.23 |
| `sparse`, fedavgm, `floor:100`: tiles in 400 s | 81,830 | 109,969 |
| The same, without reservations beyond the commit | | 89,463 |
| `fixed_trainer`; `slow_uplink` with local_kfac; `one_station` | | same progress |

Exchanges out of reach gain nothing in `one_station`: a satellite must get its plan first, and one that
has left does not return before the job ends. Those that are about to arrive cannot be told anything.

## Failures and wrong guesses
- Reserving ahead for satellites that lose the ground within the *next* round was wrong. They usually
  still got that plan and reported early, and its control hop cut a 15 s tile. The rule is now: no
  path at the commit, and only until a path returns. Links that had merely failed count as open.
- The simulator found that a satellite can die between syncing a debit and recording it, and execute
  the reservation later. It now records the debit again after a restart. The first fix recorded only
  the later hops, and the checker then saw the plan's own hop as uncharged.
- Partial restorations waited for their own uplink while new ones began on others: 9 open and 1
  complete after 2,100 s. Continuing on any free uplink gave 4 open and 2 complete.
- Two fault tests expected a restoration after a disk fault and got none: the lost tiles had reached
  their next owners, whose receipts now survive a failed round.

## Hot spots: 1.2x the bound is missed
`floor:100` on `hot_spot`, seed 20, bound 103 s, epochs of 10 s: 130 s. At 120 s, 553 of 454,000 tiles
are left.

| Tried | Result |
|---|---|
| Detour premium 5 or 300 instead of 30; steeper or flatter priorities; priority by distance | 130 to 140 s |
| Priority for the satellites that are known, from an earlier run, to finish last | 130 to 131 s |
| Four other packing orders; 30 transfers a route | 130 s |
| Bisecting the last solve's interval | 128 s; 0 to 2 s sooner on three seeds, 2 to 7 s with rounds. Not kept. |

Since even hindsight does not help, priorities are not the limit. Packing loses 3 to 5%, and the bound
lets a flow use contacts that are never open together; a time-expanded bound was not computed.

With real fedavgm rounds the same flaw in the router's own slots mattered much more:

| Step | Last hop |
|---|---|
| Solve intervals that grow to 80 s | 268 s |
| A surcharge of 4 on contacts that do not span their slot | 183 s |
| Intervals of 24 s alone | 155 s |
| Both, with a surcharge of 2 (kept, at 20 s) | 152 s |
| And closing contacts packed first | 152 s |

## Planning time at 10,478 satellites
`floor:100` on `shards` moves 8.3 million tiles. Its slowest later epoch takes 5.9 to 7.7 s of CPU time on
an overloaded host: min-cost flows 2.1, packing 1.1, the estimate 0.9, decomposition 0.8 of the 5.9.
- OR-Tools gained almost nothing from three threads (6.3 s for three solves of 2.5 s).
- Solving three classes at a time: 12.8 to 8.9 s for the slowest epoch, but 26% fewer tiles by the same
  mission time. Not kept.
- Disabling the garbage collector, and coarser costs: no gain.
