# Sharing links between classes

## Problem
Classes compete for the same links and batteries, so routing is a multi-commodity flow. OR-Tools
solves one commodity. The goals: under 1 s at 600 x 10, within 3% of the joint linear program (LP),
a hot-spot demand within 1.2x of its max-flow bound, and under 10 s at 6,000 satellites.
Times are from one core of a shared AMD EPYC; its load changed them by up to 3x.

## Quality against the LP
Net gain of the packed transfers over the LP optimum; 150 satellites, first epoch.

| Method | shards | ocean | hot_spot | dirichlet, 40 W | hot_spot, 20 W | `full` |
|---|---|---|---|---|---|---|
| Class by class on the residual capacity | 0.774 | 0.739 | 0.840 | 0.347 | 0.423 | 0.707 |
| + capacity kept for later classes by 40 primal-dual iterations | 0.982 | 0.988 | 0.973 | 0.955 | 0.957 | 0.968 |
| 120 iterations | 0.995 | 0.996 | 0.992 | 0.977 | 0.975 | 0.983 |
| 400 iterations | 0.996 | 0.996 | 0.994 | 0.987 | 0.980 | 0.993 |

Plain class-by-class flows fail once capacity binds: the first class spends it on its least
valuable tiles. The primal-dual estimate is fractional and slightly infeasible, so it only sets
each class's capacities, and OR-Tools finds integral flows within them.

- **Step ratio.** No fixed ratio suits all instances. At 600 satellites, 0.8 gave 0.933 on
  energy-limited dirichlet and 0.983 on energy-limited hot_spot; 0.1 gave 0.985 and 0.933.
  Rebalancing it at each restart gives 0.985 and 0.974 with the same 100 iterations.
- **Work budget.** After the predictor was refitted, 100 iterations gave 0.966 on energy-limited
  dirichlet. Iterations in inverse proportion to the matrix size, from 75 to 200, gave 0.985.
- **Fragmentation.** The estimate spreads classes over links: 12,800 hops instead of 8,979 on
  shards at 600. Zeroing classes below 10% of an arc's largest flow saves 3 to 23% of the hops for
  no measurable loss. At 20% the loss reaches 1.3%, at 35% 4.8%.

## Detours
With one slot, any detour pays as long as a tile's gain exceeds it, although the tile could take
the short path an epoch later. A request is therefore worth its least cost plus only a share of its
net gain: the deferral over the remaining time.

The first version took the least cost from the cheapest offer. On hot_spot with the uniform
sampler, three satellites had negative losses, so no request could afford any other sender:
3,231 s predicted, against 2,699 s for `floor:400`. Pricing the deferred alternative at the class's
market-clearing loss gave 2,671 s. Assuming a deferral of 8 solve intervals instead of 2 was nowhere
worse and up to 1.6% better, and 0.5 was up to 0.5% worse; it is now 6.

## Hot spots
Delivery time of `floor:100` on hot_spot over the max-flow bound, mean of six seeds at 60
satellites and of two at 600, with 25 s / 10 s epochs.

| Variant | 60 | 600 |
|---|---|---|
| Premium by rarity only, three priority levels below 100 tiles | 1.33 / 1.28 | 1.55 / - |
| + premium proportional to the least cost | 1.28 / - | |
| + long routes packed first, and more fragments | 1.21 / 1.26 | 1.39 / 1.33 |
| + eight priority levels | 1.22 / 1.17 | 1.32 / 1.19 |
| Final: rarity before length in packing, fragments of any size | 1.20 / 1.15 | 1.31 / 1.19 |

A premium per tile serves the near receivers first and leaves the far ones for a long tail on a few
links. Packing long routes first gains nothing alone (1.34). Allowing fragments below four tiles
alone gains 0.02. The changes did not slow the baselines: predicted times of `floor:100` and `full`
changed by -1.8% to +1.9%.

What failed:
- **A fixed look-ahead** of 25 to 75 s made it worse: 1.43 to 1.96 at 600. With slack at the end of
  the horizon, bottlenecks defer their work in every solve. A look-ahead that ends exactly at the
  bound helped (1.28 to 1.23), but the bound takes several LP solves to find.
- **Weighting receivers by backlog over inbound capacity:** 1.19 to 1.27 against 1.20 (six seeds).
- **400 iterations instead of 100:** no gain, so the rest is not solver error. Packing loses 4 to
  9% of the planned hops in most epochs, and the last epoch is not hurried.

The 1.2x goal is met on average at 60 satellites with 10 s epochs. At 600 it is borderline (1.17 to
1.26 over six seeds), and with 25 s epochs it is missed.

## Time slots
Predicted mission time of `planned` on sparse at 600 satellites, two seeds, with the slowest epoch:
1 slot 3,840 s (0.88 s), 2 slots 3,738 s (0.86 s), 3 slots 3,767 s (1.29 s), 4 slots 3,769 s
(1.35 s). The slot budget gives 2 at this size. At 60 satellites, the look-ahead slots of a split
mesh change the time by under 0.3% and save 4 to 6% of the transfer energy. They stay because
contact tables may never connect a sender and a receiver at the same time.

## 6,000 satellites
One option was to partition the graph. It was not built, because the part that grows faster
than the graph is small. In a 12.5 s epoch on the overloaded host: OR-Tools 2.8 s, packing 2.9 s,
demand 2.0 s, the estimate 1.7 s, decomposition 1.3 s. Ten graphs of 600 would take 0.8 s in
OR-Tools, so serial parts would save about a sixth, and lose the links between them. Parallel parts
would need worker processes, and remain the way to go below 3 s. At a load average above 800, the
slowest epoch took 1.4 s at 600 satellites and 19 s at 6,000 in wall-clock time.

- Giving a class only the arcs that its estimate uses: OR-Tools 2.2 to 1.4 s, 14% fewer hops,
  0.16% less gain. It saved no time at 600, so it applies above 10,000 arcs.
- Coarser integer costs (4 or 8 steps a hop instead of 32, or a range of 1,024): no gain.
- Records that the garbage collector does not track, and splitting only the gap that a hop uses:
  packing 2.9 to 2.2 s.

## A bug worth remembering
Packing kept one tile of energy as a rounding margin, while the planner passed exactly the plan's
energy as the budget. Routes of one tile never moved, and `full-first` waited for orbits.

## What each part gains
The sections above describe the first design. Each part was later removed in turn, starting from de1bb2a.
*Hot spot* is the delivery time without training over the bound, as the mean of six seeds (1.196 with everything).
*Times* are the planner's predicted mission times on two seeds of six jobs: `water_only`, `mixed_incomes` with `planned`
and with `full`, and lab.toml's `fixed_trainer`, `sparse` and `low_energy` with `fedavgm`. Unrelated changes move `full` on
`mixed_incomes` by up to 5%. [delivery-beside-rounds.md](delivery-beside-rounds.md) has the rules for short rounds.

| Kept | Without it |
|---|---|
| The joint estimate | Hot spot 1.506. The first epoch is 20% to 46% below the optimum in four of six cases, instead of 1% to 5%. |
| Our own primal-dual method | OR-Tools' PDLP saves 49 lines and delivers as fast at 600 satellites. At 5,184 its slowest epoch takes 5.5 s instead of 2.4 s. |
| Its rebalanced steps | Times equal, but 3% to 38% more hops in the plans |
| Zeroing a class's small share of an arc | Hot spot 1.199; the gain is the hops, as above |
| Only the estimated arcs above 10,000 links | 7% fewer tiles a second at 5,184 satellites. It no longer saves CPU time. |
| Long routes first | Hot spot 1.322 |
| Moves that take energy from training | `mixed_incomes` 11,024 s instead of 3,737 s |
| Reserving that energy before the round | `mixed_incomes` 43,526 s |
| Cutting a fixed demand to its useful part | `full` on `mixed_incomes` 4,750 s instead of 4,493 s |
| Reservations out of ground reach | 12% fewer tiles on `sparse`, in the same time |
| Look-ahead slots | `sparse` 2% sooner with 23% more hops. Those reservations and contact tables need them. |
| The surcharge on later slots | 3% more energy on `sparse` |
| Backing off after an empty solve | Times equal. It saves solves and their charge. |
| The greedy routes of tiles that travel with the leader | With this router instead, `rings` and `pairwise` take the same time, 11% and 3% more energy, and a quarter more CPU time. |

| Removed | Effect |
|---|---|
| Energy prices on hops | Times within 0.8%. Energy budgets still bind. |
| The deferral of priced requests, and clearing prices | No built-in policy used them any more. |
| The surcharge on contacts that close | Hot spot 1.196; `sparse` 1% sooner |
| Packing the rarest class first | Hot spot 1.192. The solve already prefers it. |
| Limiting offers and requests by their links | Hot spot 1.204; times within 0.7% |
| Scaling the estimate to the energy budgets | Times within 0.9% |
| Keeping a batch's energy, and the plan's energy as the limit, in packing | Times within 0.5% |
| At least eight solves a job; a backoff that follows the forest's size | Times equal |
| A second model of free link time in the network | It now reads the packer's gaps. |
| Removing loops from routes | A min-cost flow has none, since waiting is free. |
| Slots of a third of the median contact, 40 to 80 s | 60 s: hot spot beside rounds 1.59 instead of 1.57 on four seeds |
| Levelling the classes of a restoration | Times within 0.6% with 6 or 48 of 60 satellites wiped |
| Building the planner only after the satellites are forked | lab.toml on 8 cores takes 17.8 s instead of 18.3 s (medians of four alternating runs). OR-Tools loads late anyway. |

Tracing routes over any arc instead of the fullest changes nothing (1.184 against 1.180), and saves no code. The naive router
and the continuation of partial tiles are features, and share one shortest-path search with the restorations.

Two mistakes were made on the way. Rerouting partial tiles rebuilt the graph for each source, which took 22 s at 5,184
satellites once short tiles were split. And smaller spans exposed an old flaw: the one tile that restorations get in each
epoch takes the whole link if it outlasts the epoch. Moves had advanced only through gaps too small for a restoration.

## The present design

`solve` finds routes for the next rounds; its result is stored in the commit log and
may be adopted later. `pack` runs in every epoch and gives those routes their times.

### Solve

| Step | Module in `planning/routing/` | What it does |
|---|---|---|
| Network | `network.py` | Expands the contacts over 1 to 4 time slots. An arc's capacity is the link time that model traffic leaves, and its cost is a tile's time on it. A split mesh gets slots beyond the solved interval. |
| Demand | `supply_demand.py` | Drops requests that are unreachable, cost more than they gain or exceed the free storage. Values a mandatory request by its priority and its distance. |
| Joint estimate | `relaxation.py`, `primal_dual.py` | Approximates the linear program of all classes with 75 to 200 first-order iterations. This decides how classes share links and batteries, and which links are bottlenecks. |
| Flows | `flows.py` | One OR-Tools min-cost flow per class, on the capacity that later classes do not need. Flow stops where the gain no longer covers the cost. |
| Routes | `decomposition.py` | Splits each flow into few paths. |

A slot lasts 60 s, and a solve covers about 6 s, or one round or four
tiles if those take longer. The other constants are in `planning/tuning.py`.
Slots and iterations are budgeted by problem size, never by the clock, so the result does not
depend on the core count or the host's load. A solve runs on one core, on the whole graph.

### Pack

- A satellite's links are free from the arrival of its plan to the commit, around the model hops. If
  it has no path to a station then, they are free until it has one again.
- Partial tiles continue first, on their last route or else the shortest one.
- Routes are then placed first-fit, the longest first. Where no whole tile fits, a part of one begins,
  if the route crosses a bottleneck or a tile takes an eighth of the epoch.
- A route is revalidated against the sender's tiles, the receiver's storage, every node's energy and
  the open contacts. One whose contact has ended or failed is dropped, and a later solve replaces it.
- A new transfer's hops start within 230 s of that, unless the limit would leave nothing to move
  and no newer plan can serve the route (bugs/transfer-starts-after-contact-window.md).
- Relays never own tiles. If the next contact opens in a later epoch and the ground can still reach
  the relay, the tiles are handed off to it.
- Lost tiles are uplinked from the ground archive, a few ahead of the moves and then in the link time and energy that is left,
  rarest class first and over relays where needed. This applies to every policy.

Only satellites in the epoch's forests get new transfers.
