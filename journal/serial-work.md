# The serial work of a run

## The problem

On 32 idle cores, the checked reference run (seed 312, empty cache) took 31.8 s at 84e8d7ac, with 207 s of CPU time. The limits are
21 s and 170 s. **Neither is shown to hold.** An earlier form of `benchmarks/timeline` split one run of 58 epochs there. Tracing raised it to 35.3 s.

| Part | Seconds | Per epoch, ms |
|---|---|---|
| Imports; decoding the images; provisioning and warm-up; forks and the first plan | 1.4, 1.8, 1.0, 1.6 | |
| The plan descends, and the sums return | 11.8 | 204 |
| 904 parcel hops, with the standbys' steps | 8.9 | 153 |
| Routing | 1.0 | 18 |
| Evaluation | 1.5 | 26 |
| The rest of the leader's and the ground's wake-ups | 3.3 | 57 |
| Ending the processes; the results; `check` | 0.8, 0.8, 1.0 | |

Saving the satellites' parts took 2.9 s of the hops and wake-ups, and appending to the log 1.2 s.

`pairwise` (seed 12, 963 epochs, four busy cores) is almost all serial. Its coordinator used 36.9 s of CPU time, of which routing had 22.0 s.
Saving parts took 6.4 s of CPU time, and 30.7 s with its syncs. The first plan took 7.5 s.

## What was changed

No change is meant to alter a result, and the golden runs are unchanged. Only the routing was measured by itself. The machine had a
load of over 100 while the others were made, so their rows give only the time that they address.

| Change | Effect |
|---|---|
| The bundle router shares its windows of contacts among requests, skips the windows that were too short for one bit, and applies only the restrictions that a request has. | Recorded requests, old and new alternating, with equal routes: `ocean` 0.56 to 0.23 s (281 requests), `pairwise` 2.94 to 0.81 s (600), `rings` 2.71 to 0.97 s (420). |
| The leader's request for an attempt carries the checkpoint that it has just posted. The coordinator evaluates it in its background thread during the round. | Addresses the 1.5 s of evaluation. |
| A manifest of parts holds only what has changed, and each entry of a replica is a part of its own. | Addresses the 2.9 s. A hop had rewritten the replica and the kept checkpoints. An epoch had rewritten all unconfirmed entries, which in `pairwise` wait for over 1,000 s. |
| A standby keeps an entry as it arrived, and the open plan is decoded once. | Addresses 16 of the 29 ms of CPU time that both standbys took in a round. |
| With model workers, a version's files are written during its evaluation. | Addresses 0.4 s of a 6.2 s round of ResNet-18 ([large models](large-model-rounds.md)). |
| `scipy.optimize` is imported only for a fit. | Its import took 0.34 s under load. |

The early evaluation only fills a cache, whose key is the hash of the evaluated parameters. The ground still commits the bytes that
crossed the links. A checkpoint that is lost or overtaken wastes its evaluation. The in-process engine does not evaluate early.

A manifest that omits parts is only valid behind the frames that its writer appended. So the store starts a new file if the present
one has another size than it left. The first version read that size through a cached descriptor, which then hid a replaced file.

## Why the hops still run one at a time

The guess was that many hops are independent. The log shows chains instead. A heartbeat takes seven hops to the ground, its answer takes
seven back, and a checkpoint takes seven more. The leader's next plan depends on the answer. Only the three hops to the standbys run beside them.

| Option | Finding |
|---|---|
| Run the hops during the next round | That round depends on the answer. |
| Run them during their own round | The leader's parcels are durable only once its wake-up ends, after the commit. It would need a saved state in the middle of an epoch. |
| Start the next hop before the sender has stored its acknowledgement | After a stop, the receiver's clock could be past a hop that the sender still has queued. `resume` would take that for an old disk and reroute the parcel, which changes the result. |
| Charge a whole route in one append | Another parcel can delay a hop. After a stop, the wrong charge could not be refunded. |
| Append the next charge while the sender stores its acknowledgement | Safe if the sender has no other parcel. Estimated at 0.7 s, and not built. |

## Tried without a gain

| Idea | Result |
|---|---|
| SQLite pages of 16 KiB instead of 64 KiB | A small append takes 0.55 instead of 0.69 ms, which is 1% of a round. An entry of 5 MB takes 25 instead of 22 ms. |
| `RWF_DSYNC`, a page for each slot, or `O_DIRECT` for the gauges | With 16 writers, 0.5 to 0.7 ms for all, as with `fdatasync`. |
| Letting a woken relay preempt a training step, in three ways, or delaying the step | Inconclusive. The host was overloaded, and unchanged code took 5.8 and 14.5 s. |

## The second attempt

[The table of phases](where-the-time-goes.md) showed 7.1 s for the first search, 12.1 s of serial work between epochs, and 45 s of CPU time outside all handlers.

| Change | Gain by itself |
|---|---|
| The planner no longer rolls out two baselines that cannot win. Its measure of the time that ideal data would save gave 12% for every candidate, even after 1.5 million moved tiles. | The first search takes 0.7 s instead of 7.1 s, and so does the forecast's. |
| Forks and exits use at most 16 cores. | See the next table. |
| [Prepared satellites and a smaller launcher](satellite-memory.md#ten-thousand-processes-on-one-machine) | Peak memory 8.0 to 6.5 GiB. No gain in time was separated from the noise. |
| The satellites share one configuration for relaying parcels. | No measurable gain: a hop took 7.0 ms before and after. |
| Model workers may use an eighth of the memory, if that exceeds 6 GiB. | ResNet-18 gets 29 workers instead of 12 with 125 GiB. Not measured by itself. |

A run of 6 rounds on 32 idle cores, twice each:

| Cores for forks and exits | Forks, s | Exits, s | System time of the run, s |
|---|---|---|---|
| 4 | 2.12, 2.31 | 1.49, 1.26 | 36, 33 |
| 8 | 1.18, 1.12 | 0.89, 0.74 | 31, 31 |
| 16 | 0.84, 0.79 | 0.65, 0.56 | 40, 32 |
| 32 | 0.61, 0.64 | 0.73, 0.65 | 45, 45 |

Parallel roll-outs were the first idea for the search. But one roll-out took 70% of it, so they could have gained only 30%.

## Against release 0.4.0

Three alternating runs on 32 idle cores, with seed 312. They include all other work up to 819e53f7. **No limit holds yet.**

| Scenario | Commit | Wall-clock time, s | CPU time, s | Ratios of the medians | Limits |
|---|---|---|---|---|---|
| `ocean` | 0ed03b7 | 56.2, 51.6, 47.9 | 533, 440, 420 | | |
| `ocean` | 819e53f7 | 29.2, 29.0, 26.9 | 193, 189, 178 | 1.78x; 2.33x | 2.5x; 2.5x |
| `water_only` | 0ed03b7 | 60.5, 61.2, 57.9 | 530, 536, 517 | | |
| `water_only` | 819e53f7 | 39.4, 40.0, 37.6 | 247, 247, 238 | 1.54x; 2.15x | 2x |

`pairwise` was not timed again, and a round of ResNet-18 has never been timed against 0ed03b7.

## What stands in the way

**The hops.** One traced epoch had 11 hops in 140 ms, and 7 of them, with 100 ms, were the one chain of a checkpoint. Running independent
chains at once would thus gain at most 40 ms. It would also need a new rule for `resume`, which takes a hop that is overdue for the sign of an old disk.
A hop is four steps in a row: the charge (0.9 ms), the sender's debit (1.9), the receiver's debit and custody (2.5 to 7), and the acknowledgement (1.3).
Their profiles are flat:

| CPU time between epochs | ms an epoch |
|---|---|
| The leader: predicting and building the commit, encoding the plan, its step | 35 |
| Two standbys: decoding the entries, and the step | 17 |
| Saving parts and accounts | 16 |
| The coordinator's event loop and sockets | 13 |
| Routing | 8 |
| Appends to SQLite | 8 |

| Not built | Estimated gain, ms an epoch |
|---|---|
| Append the next charge during the acknowledgement, if the sender has no other parcel | 7 |
| Send the standbys their entries early, as a hint that only fills a cache | 13 |
| Fewer checkpoints while the accuracy is far from the target. This changes results. | Up to 70 |

Only running an epoch's hops during its own round would hide most of them. The leader would have to save its state in the middle of an epoch, and
each relay would have to order a hop's debit after the plan's.

**The descent.** Each of 32 levels syncs its debit before it forwards the plan. A lone sync takes 0.3 ms, but the median is 1.2 to 1.9 ms while 600 satellites sync.

**`pairwise`** has 948 epochs of two satellites, and every step waits for the previous one. No function has over 7% of an epoch's 63 ms, apart from the wait for the planner (9 ms).
