# Charging planning by its size

## Problem
Every search and solve was charged 1 s, although a solve took 0.2 s of CPU time for 600 satellites and over 30 s for 15,000.

## Options
| Option | Outcome |
|---|---|
| Count the work that each search and solve really does | Not built. A roll-out starts after its own search, so it would need its charge before it is known. `planned` would start later than `none` because it compares more, and so lose to it wherever nothing should move. The checker could only trust the count. |
| Charge the work limit of a search | It is about 10 s, and jobs of `lab.toml` take 20 s. |
| **A function of the satellites times the classes** | Chosen. The planner knows it in advance, all policies pay the same, and the checker computes it from the genesis. |

## Calibration
These are CPU seconds of `orbit.toml` with a Dirichlet skew, on a shared Intel Xeon. The solves are those of `floor:100`, in [regions](regional-solves.md).

| Satellites | Classes | Solve | Its charge | First search of `planned` | Of `floor:100` | Its charge |
|---|---|---|---|---|---|---|
| 600 | 10 | 0.24 | 1 | 14 * | 4.1 | 1 |
| 2,400 | 10 | 0.86 | 1 | 8.2 * | 6.6 | 1.2 |
| 600 | 62 | 1.0 | 1.3 | 1.0 | 28 * | 1.4 |
| 4,900 | 10 | 1.8 | 1.7 | 8.2 * | 7.8 | 1.7 |
| 2,400 | 62 | 2.1 | 2.2 | 2.6 | 23 * | 2.9 |
| 15,000 | 10 | 2.4 | 2.2 | 4.3 | 7.4 | 2.9 |
| 4,900 | 62 | 2.2 | 2.3 | 3.7 | 14 * | 4.1 |
| 15,000 | 62 | 2.6 | 2.7 | 7.9 | 11 | 7.2 |

\* Measured before two fixes: [needless roll-outs of the fixed policies](ranking.md#the-loss-to-the-data-was-overstated), and a work limit that ignored the classes.

The solve's charge fits within a third above its minimum. The search's charge fits a search that rolls out no move. **One that rolls out moves is undercharged**, by up to ten times in a split mesh.
That is about 10 s once in a job of 2,000 s.

That is still open, with an expected failure in `tests/known_issues/test_search_charge.py`. With 6 and with 72 satellites, the first search of `planned` took 2.2 s and 1.9 s of CPU time, and that of `none` 0.2 s and 0.3 s.
All four were charged 1 s. `Rollout.work` would give a repeatable charge, but each roll-out starts from the time at which its own search ends, and every published time of `planned` would change. It was not tried.

The minimum of 1 s overcharges small solves. It keeps every result up to 17,000 cells as it was, and covers the uncharged scheduling of each epoch in part.
Regions bound the solve, so even 100,000 satellites with 62 classes are charged only 23 s in orbit, far inside the 4-minute window.

## Measured charges
Under `"measured"`, the planner assumed that a coming solve takes no time, and so made the round wait for it. With 15,000 satellites and 62 classes, every round then took
13 to 30 s instead of 2.3 s. It now assumes the calibrated time, and solves beside the rounds. In 20 epochs on a busy machine, the oldest plan of a transfer was 45 s old.
