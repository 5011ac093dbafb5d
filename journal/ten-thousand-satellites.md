# Ten thousand satellites

A run of 10,476 Starlink satellites with 2% faults (`benchmarks/scale_faults.py`) took 85 s on 70
four-core machines, against 32 s for 600 satellites on four, both with cold caches. The limits are
3x, and 5 s for a plan. About 22 s passed before the leader started, the first epoch took 14 s (its
plan 6.2 s), and later rounds 2.3 to 3.9 s against 0.75 s. No change here may alter a result.

## Method

The reports of one in-process run (Starlink, 40 tiles a satellite, 209 faults, four rounds and five
polling epochs after the target) were recorded, and then replayed into the leader alone. The planner
was also run by itself on the full-size scenarios, with 1% of the satellites as suspects in some
epochs. Times are CPU seconds of single runs, old and new code side by side on an overloaded 32-core
machine. Repeats of the old code differed by up to 1.7x, so compare only within a row.

The first guess was wrong: building parts, encoding, reports and energy accounting are about 10% of
the leader's CPU time. The planner is 89%.

## Changes

| Change | Before | After |
|---|---|---|
| Planner: Starlink, 5 epochs (slowest) | 6.4 (3.7) | 3.8 (2.3) |
| Planner: `ocean`, 14 epochs | 1.5 (0.48) | 0.9 (0.26) |
| Planner: `one_station`, 25 epochs | 5.1 (0.68) | 3.8 (0.51) |
| Planner: `slow_uplink`, 10 epochs | 1.5 (0.97) | 1.3 (0.74) |
| Planner and lookahead: the leader from the first plan to commit 4 | 6.9 | 3.8 and 4.8 |
| No reservations without routes: the leader in a polling epoch | 0.5 to 0.8 | 0.3 to 0.4 |
| `plan` for Starlink on 4 shared cores, wall-clock | 76 | 51 |

- **Planner.** The strategy and participant searches evaluate each satellite's predictor terms once
  per round size, and gather rows for each subset. Searches on one placement share their results.
  The candidate deadlines of a round share broadcast searches, hop times and link filters. These two
  changes were measured together.
- **Lookahead.** The leader plans the next epoch during the current one, assuming no new fault. With
  209 faults every round has one, so it waited for a plan that it discarded, and planned again after
  the commit. Now it stops speculating after a misprediction, until a prediction holds again. It
  also plans from the actual reports while the model version is computed and replicated. An isolated
  fault costs one more plan that does not overlap the satellites' work.
- **First epoch.** The first coordinator generates the contacts (2 s) and plans epoch 1 while the
  hosts start and join. On 70 machines that wait was longer than the plan's 6.2 s. One machine has
  no such wait, so this gain was not measured there. `planning_wall_s` still counts the whole plan.
- **`plan`** forecasts the other policies beside the chosen one. By itself that gave 64 s for 75 s.

The hashes of the schedules of all four scenarios, of the replayed log and of the output of `plan`
are unchanged, and so is the model of a real run of 600 satellites with 2% faults.

## Left alone

- `plan` makes eight forecasts, 120 CPU seconds in all, and no function dominates. A large gain needs
  fewer or shorter forecasts, which changes its output.
- Every host fetches each version's three files (387 kB) from the leader's host, on one TLS
  connection per file: 207 handshakes and 27 MB a round with 70 hosts. Planning now overlaps this.
- The first epoch sends 4.2 MB of contacts to each host, of which it needs 1.8 MB. All sampled hosts
  had them within about a second of each other.

## On 70 machines

Four cores and 150 satellites each, with 2% of the satellites failing. Every run passed `check` and
took 24.04 s of mission time.

| Code | Cache | 10,476 satellites | 600 on four machines | Ratio |
|---|---|---|---|---|
| Before these changes | Cold | 85 s | 32 s | 2.6x |
| After | Cold | 73 s | 30 s | 2.4x |
| After | Warm | 62, 58, 61 s | 18.8, 17.2, 18.0 s | 3.4x |

The goal of 3x is missed with warm caches. Later rounds fell from about 2.7 s to 2.3 s. Planning the
first epoch while the hosts join helped less than expected: it then competes with the forks and takes
7 to 8 s instead of 6.
