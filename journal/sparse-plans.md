# Sparse plans, reports and log entries

## The problem

With 62 classes, the commit log took about 640 bytes per satellite and round. The limit is 60, and the goal 20.
Every plan and report also crossed the leader's four links. At 10,000 satellites, the leader's own hops reserved 7 MB for plans and 15 MB for reports.
A relay forwards these only once it has them whole, so the delay adds up over the tree's depth.

The job in this file is `examples/orbit.toml` with 62 synthetic classes, `data.skew = "dirichlet"` and seed 12, led from orbit.

## The log

Bytes per satellite and round, at 600 satellites. `benchmarks/log_size.py` prints the totals.

| Field | Plain | Packed | With the grids |
|---|---|---|---|
| `sample_counts` | 496 | 0.9 | 0.9 |
| `hops` | 84 | 35.4 | 19.1 |
| `training` | 19 | 5.3 | 2.7 |
| `contributions` | 15 | 7.6 | 7.0 |
| `levels_wh` | 8 | 5.9 | 5.4 |
| `min_levels_wh` | 8 | 5.9 | about 3 |
| All else, of which little grows with the fleet | about 22 | 22 | 22 |

| Option | Finding |
|---|---|
| Store only `sample_counts` sparsely | It leaves about 155 bytes. The guess that the dense table was the whole problem was wrong. |
| zlib over each field | It leaves about 85 bytes in the six tables alone, because a row mixes random and constant bytes. |
| **Pack each column** (`records/columns.py`) | 83 bytes in all. Only the encoding changes, so every reader, the checker included, still gets the same arrays. |
| **Put hop times on a grid of 2^-20 s** | A time falls from 5.3 to 2.8 bytes. Rounding shrinks a hop, so `ROUNDING_MARGIN_S` grew from 0.1 to 7.6 µs. That adds under 0.5 ms to a round of 2 s. |
| **Round a hop's slack down to a coarse step** | `bits` falls from 4.1 to 1.0 bytes a hop. The slack shrinks by up to half. |
| **Round `min_levels_wh` down to 2^-24 Wh** | It saves about 3 bytes. The step is a sixteenth of the checker's tolerance. |
| Round `levels_wh` too | Rejected. Each level follows from the one before, so the error would pass that tolerance in a long job. |
| Store the trees, and recompute the times on decoding | Rejected. Old logs would need every old scheduler, and the checker would share the scheduler's code. |

With every entry, the log takes 59.7 bytes over 70 rounds (seed 200). If the ground leads, it takes 62.1, because stripes add a third hop for each satellite.
With 4,800 satellites and 10 classes it takes 40, or 29 once the idle ones get no plan.

Of 61.0 bytes over 45 rounds led from the ground, 4.4 were the first and the last entry, which do not grow with the rounds. The hops took 26.7, and `planner_state` 3.4.
Packing each kind of hop by itself would save 1.3 bytes, and compressing `planner_state` 1.8. Neither was built: an entry's size is charged in orbit,
so either every mission time would shift, or the ground would need an encoding of its own.

Packing a plan of 600 satellites takes 4.6 ms, and unpacking it 0.9 ms. Compressing the plain plan for the standbys took 3.0 ms.

**The goal of 20 bytes is out of reach** while the log is the checker's evidence. A trainer's checksum (8 bytes), level (5.5) and four hop times (11) are
already more, and are close to random.

**Moves cost extra.** With `floor:100`, the first 13 rounds took 1,020 bytes per satellite and round (2,950 plain in the first 8). A transfer takes about 100 bytes, most of them
in times that are not on the grid. A third was the pending `FlowPlan`, which every plan repeats in `planner_state`.

## Plans

| Option for a satellite's tiles | Finding |
|---|---|
| List all ranges in every plan, as before | 290 bytes with 62 classes |
| Send a digest, and let the satellite compare it with its store | Not built. After any loss the digest differs, so the leader would learn of the loss one epoch later. |
| Let the satellite remember the last list | Not built. The list would have to be durable, or `resume` would change the result. |
| Send the difference from the initial ranges | A leader in orbit would need the initial ownership too, which doubles the uplink of a lease. |
| **List only the classes whose ownership has changed** | The leader keeps one flag per satellite and class. A part is still self-contained, and lists nothing until tiles move. |

After large moves, the changed classes are listed in every round again. Only the digest would avoid that.

A part still has the satellite's hops in full. They are 170 of its remaining 280 bytes, which is about 2% of a round at 10,000 satellites. Letting a subtree derive its own times was
therefore not built: it would need the scheduler on every relay.

## Reports

A report reserved room for the loss of every range, and five bytes for each class. It now reserves three ranges, and names its classes in a bit mask.
Longer lists use the slack that the subtree shares, or are truncated as before. A relay concatenates its children's reports without decoding them.
A pending transfer also reserved twice its hops and receipts.

Reports are not merged into one summary, since the commit needs each trainer's checksum, and an amendment needs to know whose update is pending.

| 10,000 satellites, 62 classes, `none` | Before | After, with the nearest trainers |
|---|---|---|
| From the first to the last arrival of a plan | 0.44 s | 0.23 s |
| The same for the reports | 0.73 s | 0.36 s |
| A round of the first stage | 2.9 s | 2.3 s |
| Satellites with a plan | 9,998 | 2,157 |

With `floor:100`, the rounds had stayed at 2.5 to 2.9 s, but the trainers fell from 7,800 to as few as 324, and the predicted rounds rose from 23 to 35.
Now the rounds take 2.3 to 2.8 s, at least 1,766 satellites train, and the prediction stays below 25. The planner's regional solves changed at the same time.

## Satellites without work

A round reached every satellite, although a fifth of 10,000 did not train. Each satellite that ever gets a plan also costs its host several MiB.

| Option | Finding |
|---|---|
| Choose fewer trainers at random | Rejected on reading the trees. An idle satellite still relays for almost any random subset. |
| Restrict the forest search to the cohort | Rejected. The routing solve sees only the forest, so `full` or a move table would never reach the other satellites. |
| **Choose the trainers by their slack, and remove the idle leaves from the finished schedule** | The solve still sees the whole fleet. A distant satellite gets a plan exactly when it has a transfer. |

Both rules start above 2,000 satellites. Below, few satellites are idle, and their reports name the dead links that plans must avoid.

These are checked in-process runs of 4,800 satellites with 1,000 EuroSAT tiles each, at cd908bc2. The first columns have `LARGE_FLEET_SIZE` set above the fleet's size.

| Seed | All: s | Rounds | Wh | Nearest: s | Rounds | Wh |
|---|---|---|---|---|---|---|
| 200 | 181.3 | 43 | 5,677 | 167.6 | 44 | 3,492 |
| 201 | 157.8 | 38 | 4,978 | 163.0 | 43 | 3,397 |
| 202 | 168.7 | 40 | 5,236 | 163.0 | 43 | 3,397 |

The trainers fell from 4,650 to 3,024, the mission time to 0.97 times, and the CPU time from 320 to 239 s.
The count of trainers moves in steps of 1.25, and can alternate between two steps. That wakes more satellites than either needs.

The first version dropped a sender as soon as its copies were released, so it never deleted them. `tests/protocol/leading/test_large_fleets.py` caught that.
