# Computing the contact plan

## Problem
Terminal assignment is sequential: a link holds two terminals until it is lost. A run needs about
1,500 s of an 86,400 s horizon, and the whole day takes 4.1 s at 600 satellites (498,000 rows). Hops
refer to rows by index, also after a restart, so the rows must not depend on who asked for what.

## Design
The assignment is simulated in 10 s steps, on demand. A row is appended when it ends, so the table is
ordered by end time and is a prefix of one fixed sequence. A query simulates until every unfinished
row starts after its interval. In-plane neighbours (1,735 km apart) never lose range, so rows are cut
after 300 to 600 s, by a hash of the pair; that bounds the look-ahead. Ranges are rounded to metres
before sorting, because a Walker pattern has many exact ties that rounding errors would otherwise
break differently on different CPUs.

## Warm-up
Reference scenario. The prototype's figures were a median window of 210 s and 3.9 open links.

| Warm-up | Open links at 0 / 35 / 300 / 5,000 s | Median window, opened in the first orbit | Median window, open in the first 1,500 s |
|---|---|---|---|
| 0 s | 0 / 3.89 / 3.70 / 3.94 | 200 s | 210 s |
| 300 s | 3.70 / 3.68 / 3.77 / 3.95 | 180 s | 220 s |
| **900 s** | 3.79 / 3.79 / 3.80 / 3.98 | 170 s | 495 s |
| 3,000 s | 3.89 / 3.88 / 3.91 / 3.99 | 210 s | over 9,000 s |

A cold start reproduces the prototype, but has no inter-satellite link for the first 30 s. I expected
a warm-up to reach a stationary churn. It does not: a link that never loses range is never released,
so such links accumulate. In-plane links per satellite are 0.68 at time 0, 1.29 at 1,500 s, 1.85 at
5,000 s and 1.92 after a day. The mesh was connected at each of those times. A long warm-up would
hide the window churn that the planner has to handle; 900 s is the first value tried at which the
open count is flat over the first 300 s. At most 5.9% of the open rows end at one instant (4.2% cold).

Time for a 100 MB model to reach 50% / 90% / 99% of the satellites, by earliest arrival without
contention, median of 20 start times:

| | Here | Prototype (no station terminal limit) |
|---|---|---|
| reference | 2.8 / 4.0 / 4.6 s | 99% in 3 s |
| 2 terminals, 1,300 km | 28 / 138 / 199 s | 9 / 115 / 186 s |
| the same with `setup_s = 0` | 11 / 78 / 129 s | |
| OneWeb, 1,800 km (3.5 open links) | 3.3 / 4.9 / 6.0 s | |
| OneWeb, 3,000 km (3.9 open links) | 2.6 / 3.7 / 4.4 s | |

The station terminal limit probably explains the difference; I did not test that. The OneWeb example
uses 3,000 km: at 1,800 km the median new window is 70 s, against 280 s.

## Speed
Seconds for contacts to 1,500 s in a fresh process, on a shared host (repeat runs differ by up to
35%). Each row adds one change; the row counts stayed the same.

| | Walker 600 | OneWeb 651 | Walker 6,000 | Starlink 10,476 |
|---|---|---|---|---|
| `scipy.spatial.KDTree`, two runs | 1.17, 1.58 | 1.81, 1.69 | 2.72, 2.41 | 7.19, 8.42 |
| NumPy grid search | 0.24 | 0.42 | 1.34 | 7.06 |
| Match at doubling radii | 0.22 | 0.37 | 1.07 | 4.40 |
| Interpolate positions | 0.21 | 0.22 | 0.85 | 1.64 |

- The k-d tree's queries were not the cost (0.23 s in all for Starlink). Its import was: 1.25 s
  without cached bytecode and 0.44 to 0.54 s with it, twice the rest of the work at 600.
- Nearest-first matching gives the same links if it runs within a small radius first. Most terminals
  are then taken, so the long pairs are never enumerated.
- SGP4 takes 1 µs a call. Five knots per 30 steps with Lagrange interpolation are at most 1.2 m off
  for Starlink and 1.7 m for a file of recent launches.

## Eclipses
A 10 s grid over a day would take 100 million SGP4 calls for Starlink. The shadow function is nearly
sinusoidal, so it is sampled every 600 s, with one sample moved to each local minimum to catch short
eclipses, and the sign changes are refined by false position.

I first used a fixed number of iterations. Error of the edges on about 950 Starlink satellites:

| Iterations | 99th percentile | Worst |
|---|---|---|
| 3 | 0.09 s | 39 s |
| 4 | under 1 ms | 23 s |
| 5 | under 1 ms | 9.6 s |
| until the step is under 20 ms | under 1 ms | 1 ms |

The comparison with Skyfield passed at five iterations and did not reveal this tail. Against a 20 s
grid, the final version finds the same 14,216 intervals, and each satellite's sunlit time is within
2 ms. Eclipses are now most of Starlink's 3 s `build_world`; they are computed for the whole horizon,
because the idle-load check needs them.

## Light time
A hop of 1,800 km takes 6 ms to arrive, which is no longer small beside a round of about a second.
Each contact row holds one light time, and it must never be too low, or a gain would be uncharged.

| Option | Why not, or the cost |
|---|---|
| From the range at each hop's time | The scheduler and the checker would need orbits. Not built. |
| From the mean range, which the rate already uses | Too low for part of every contact. |
| From `max_range_km` | Safe, but unrelated to the link, and ground links have no such limit. |
| **Largest range at the 10 s steps, plus 0.26 km** | The margin is 2 g x (10 s)² / 8 plus the interpolation error. Against 300 exact samples a contact: 0 to 0.3 km too high. |

In a table, merged contacts get the largest light time, with a notice. Splitting a row where the
range changes would be exact, but a hop must fit in one row, and stored runs name contacts by row
index. The 33,462 rows of the built-in scenario's first 5,000 s are
bit-identical to those without light time.

ION and HDTN store whole seconds. Rounding 6 ms up would make each hop of an exported plan 1 s
slower, so exports round to the nearest second and say so. ION before 4.1.4 ignored 44% of an
exported plan, because it treats adjacent contacts as overlapping. The second now starts 1 s later,
which costs a 300 s contact 0.3%; merging the two would have lowered one's rate throughout.

With `links.max_contact_s`, the links that open together in the first step get lifetimes spread by
multiples of the golden ratio. Later links inherit the phases. In a ring of 40 satellites, the number
of open links stays within 2 of the duty cycle's lower bound.

## Start-up
A run of 30 s of mission time still builds a day of eclipses and 1,500 s of links. Seconds, in three
alternating runs on 32 cores at a load average near 40. All results are bit-identical.

| Step | Change | Walker 600, before | After | Starlink 10,476, before | After |
|---|---|---|---|---|---|
| `build_world` | Eclipse batches in forked workers, from 4 batches on | 0.05 to 0.07 | 0.04 to 0.07 | 3.4 to 3.7 | 1.1 to 1.5 |
| Contacts to 30 s | Stop at the last needed step, not at the end of a 300 s batch | 0.12 to 0.14 | 0.12 to 0.19 | 1.5 to 2.0 | 1.3 to 2.2 |
| Every satellite's energy model | Row offsets found once; `searchsorted` copied the strided column for each | 0.09 to 0.11 | 0.07 to 0.11 | 3.3 to 4.1 | 1.4 to 2.1 |

The second change generates 29% fewer rows for Starlink, but light times and expiries were added to
the same loop, and no net gain shows above the noise. The rest is sequential: 900 s of warm-up, and up
to 600 s ahead to learn when each contact ends. Shortening either would change every result. The
cached EuroSAT data set loads in 7 to 15 ms and was left alone.
