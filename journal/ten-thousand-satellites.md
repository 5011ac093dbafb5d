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

## On one machine

| Obstacle | Change | Effect |
|---|---|---|
| Memory | [Its own entry](satellite-memory.md#ten-thousand-processes-on-one-machine) | |
| The launcher needed 31,940 descriptors, and the hard limit was 20,000. | It forks in batches of 2,048. If the limit is too low, it leaves each listener to its process, and binds the port again when that ends. | 15,086 descriptors |
| Binding 10,476 ports took 6.6 s of CPU time, twice. With `SO_REUSEADDR`, Linux first scans a quarter of the ephemeral range. | The option is set after the bind. | 0.1 s with the default range of 28,000 ports. With a range of 16,384 it still takes 10 s, twice. |

Parking the listeners in the queue of a Unix socket would also have saved descriptors. But Linux counts those for the whole user, whose other
programs could then pass no descriptor. With the chosen way, another socket can take a port between the end of a process and the new bind.
The run then stops, and `resume` continues it.

**The run has not finished on one machine.** It was tried three times on 32 cores and 64 GiB, and ran out of memory in rounds 14, 12 and 21. The last try,
at b5ad8ee0, had 12 GiB of swap space, which did not help. All three skipped the test of free memory. The estimate of 62.5 GiB is too low by at least 4%.

| At the last try | |
|---|---|
| Start | 107 s: 35 s of inputs, ports and provisioning, about 55 s of forks, and the first epochs |
| Rounds 1 to 17 | 28 s |
| The processes' memory after the forks, and in round 21 | 21 and 50 GiB |
| Page tables, and the kernel's other memory | 7.2 and 7.5 GiB |

With about 45 rounds, a machine with 128 GiB would probably need under 4 minutes. Whether the processes would stay under 60 GiB is open: each
satellite that ever gets a plan adds 5.5 MiB for good. In the second try, a round had 2,500 to 4,200 such satellites, and 14 epochs had 4,489.
A steadier choice of trainers is the next step. A run that follows another large one can also find its ports still in use for a minute.

## 15,000 satellites on eight machines

`benchmarks/large_fleet.toml` ran on eight virtual machines with 8 cores each, at 3a9cd1af. 300 satellites were to crash or pause within 100 s of
mission time, and one machine lost power for 10 s. **It misses the limits of 5 s a round and 15 s a gap.** It was stopped after 8 epochs, and
ended with `resume --finish`. `check` found no violation in 20 s and 1.3 GiB, and was incomplete because of the power loss. A machine needed 23 GiB.

The first rounds ended 23, 18 and 18 s apart, and the power loss fell into the second of these gaps. While the machine returned and the coordinator
restarted, the gaps were 48, 69 and 37 s. An earlier start on faster machines had 16 s between epochs. Host 0's timeline shows, as means over the 8 epochs:

| Part | Seconds an epoch | Cause | What would remove it |
|---|---|---|---|
| The round itself | 12 | Host 0's cores were 30% in use. Handlers were blocked for longer than their syncs explain. The cause was not found; all satellites of a host append to one history file. | A history file for each group of satellites is the first thing to try. |
| Fault boundaries | 5.5 | Each start and end of a scheduled fault is a round trip to all launchers, with a synced checkpoint: 46 of 120 ms. | Advance the hosts only before an event that involves the faulty node. |
| Parcel hops | 4.8 | 34 hops of 100 ms: an append to etcd (25 ms), and new TLS connections. Some of the boundaries are within them. | Charge a route in one append. |
| Planning | 4.5 | A new fault in every epoch defeats the lookahead. The slowest plan took 10 s, and the first 23 s of CPU time. | Repair the prepared plan instead of planning again. |
| A new coordinator's poll | 21 once | It opens a TLS connection to each satellite. | Poll through the launchers. |

The first start also showed that under scheduled faults every satellite read the whole contact table, 17 MB each and 250 GB in all. It now maps the
file. That gain was not measured by itself. Each host also keeps an idle connection to every remote satellite to find filtered ports, which took 15% of a core.

[A later entry](large-fleet-to-its-end.md) runs this job to its end.
