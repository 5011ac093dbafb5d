# Solving moves in regions

Times are CPU seconds on a shared machine, and vary by half. The job is `orbit.toml` with 15,000 satellites, 62 classes, a Dirichlet skew and `floor:100`.

## Problem
An epoch with a solve took 41 s, and the first one 44 s, because its roll-out solved twice. The linear program, the 62 min-cost flows and the decomposition into
routes took 38%, 31% and 20% of a solve. It found about 345,000 routes, of which the next epoch had room for 16,000.

## Options
| Option | Outcome |
|---|---|
| Solve all regions, one after another | Not built. The work is about linear in the satellites, so that saves little. |
| Solve a few classes at a time | Not built. A class with one source is limited by that source's links, so such classes must move together. The cost would also still grow with the fleet. |
| A ball around the leader | Not built. It can lack a sender, and it never serves the rest. |
| **The receivers around the most urgent one, and their paths to the nearest offers** | Chosen. |

A region has at most 60,000 pairs of a satellite and a requested class, so 967 satellites here. Under `planned`, only satellites that will train request tiles, so the region lies among them.
A served request has a lower priority, so the next region is elsewhere. A receiver without storage or an affordable path has no urgency, and cannot hold the region.
Smaller problems are solved as before, which includes every published measurement of the routing's quality.

| | The whole fleet | One region |
|---|---|---|
| The epoch of the first solve | 41 s | 4.9 s |
| The first epoch with transfers | 15 s | 8.0 s, with the next solve |
| Its tiles per mission second | 17,400 | 16,200 |
| Pending routes in the planner's state | 4.7 MB | 0.3 MB |
| Peak memory | 1,965 MiB | 808 MiB |

These runs had the profiler on. The rate of tiles is that of one epoch. I did not measure how long regions take to serve the whole fleet.

## The first search
| Change | First epoch |
|---|---|
| Regions | 44 s to 15 s |
| The cost model draws from ideal data as from one satellite, and reuses its sums over the counts | Its part fell from 13 to 7 s of profiled wall-clock time. |
| A roll-out under a lease starts with a stride, since a stride discards the solve of an exact first round | One solve and one draft fewer: 16.6 s with the profiler, to 11.2 s without |

What remains is about 4 s in the cost model's 89 outcomes, 2 s for the contacts that it reads, 1 s for one draft and 3 s for one solve. Under `planned`, which moves nothing here, it is 7.9 s.
The cost model would have to work on groups of like satellites to get below that.

A roll-out's work limit ignored the classes, so the first search took 28 s at 600 satellites and 62 classes. A solve now counts as one step for each 12,000 pairs.
