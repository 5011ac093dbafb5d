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

## The third attempt

Three traced runs of each side alternated on 32 cores (seed 312, 71 epochs, 1,099 hops). The machine's host was busy, so only one run with the
changes and two without had under 12 s of stolen time. The table compares those. The changes ran together, and each row names the spans that it alone affects.

| Change | Span | Before | After |
|---|---|---|---|
| A standby computes its step during the round, from a hint | All calls of `take_step` | 0.93, 0.97 s | 0.37 s |
| An account drops old hop keys, so it fits beside the gauge, and a hop syncs no journal | The median `Transmit` | 1.77, 1.82 ms | 1.50 ms |
| | Syncs | 59,200 | 56,000 |
| That, and the next charge is appended during the acknowledgement | The median hop | 6.9, 7.2 ms | 6.2 ms |
| The hint, a cache of packed arrays, and the reuse of the predicted charge | CPU time of the satellites' calls | 6.8, 6.6 s | 5.4 s |
| All | Serial work between epochs | 12.9, 13.4 s | 11.3 s |

With ResNet-18 on 60 satellites, a standby then also encoded its next state early. That alone took the hops of four rounds from 3.5 and 3.8 s to between 2.7 and 3.0 s.

- **The hint** is the content of the `Replication` that the leader has just posted. It crosses a socket, but no simulated link. The standby keeps only a cached result,
  which it uses if the real bundle brings a sum with the same checksum for the same state. It waits until it has forwarded the plan and trained, since it is next to
  the root of the tree. A job with scheduled faults sends no hint, because a paused standby would not read it.
- **The early charge** rests on a prediction of the sender's status. It is skipped under a budget, with any fault, and if the acknowledgement could change another parcel.
  A `Charge` advances no clock, so `resume` needs no new rule. The log is the same, byte for byte.
- **The keys** of old hops could never match again, since a key ends with its time. A standby's account still needs the journal's sync.

### The result

These are all runs behind [the manual's table](../docs/benchmarks.md#wall-clock-time-and-memory), in seconds and in their order. Only the two limits of `sweep` hold.

| Job | Measure | 0ed03b7 | 9d4cac3a (`resnet`: 968a0c2e) |
|---|---|---|---|
| `ocean` | Wall-clock | 57.7, 53.6, 53.4 | 30.1, 27.8, 27.0 |
| | CPU | 544, 439, 441 | 196, 187, 182 |
| `water_only` | Wall-clock | 66.3, 64.3, 61.7 | 39.3, 34.9, 36.0 |
| | CPU | 559, 533, 517 | 256, 234, 240 |
| `pairwise` | Wall-clock | 87.7, 79.8, 82.0 | 89.7, 84.2, 90.0 |
| | CPU | 156, 189, 187 | 87, 81, 86 |
| `resnet` | A round | 11.1, 7.8, 7.1 | 7.0, 4.6, 4.9 |
| | CPU | 454, 401, 378 | 556, 497, 512 |
| `sweep` | CPU | 467, 391, 384 | 64, 62, 62 |
| `forecast` | CPU | 76, 82, 76 | 4.6, 4.8, 4.4 |

**`pairwise` is slower than the release.** A round takes 75 ms against 100, but the leader runs about 925 of them. Only 482 count, and the others pass while the last versions wait for a station.
In a profile of the in-process engine, the planner had 46 of 94 s: 18 for drafting rounds, 15 for its reviews and 9 for the supply of tiles. The leader had 20, and bundle routing 5.
The first profile had hidden the planner, because its sampler saw only the main thread, so the third attempt worked on the wrong half of this job. The planner
runs beside an epoch's attempt, but an attempt of two satellites is shorter than its plan.

**A round of ResNet-18** needs more CPU time than in the release. It probably loses that to memory bandwidth, since 29 workers now run at once instead of 12. A traced round with 22 trainers had
2.2 s of training beside the evaluation and the standbys' steps, 0.5 s of the leader's step, and 1.3 s between epochs, of which 0.5 wrote and synced states and parcels.

### The descent did not yield

The traces of that machine showed 1.1 ms of waiting for a core in each sync, and 55 ms on an epoch's critical path. The guess was that relays
queue behind training steps where the tree is widest. Three experiments, of four alternating runs with 32 epochs each, refuted it:

| Experiment | Wait in all syncs, s | Shortest mean epoch, ms | CPU time |
|---|---|---|---|
| Unchanged, in the three series | 30 to 33 | 152 to 164 | |
| A relay has `SCHED_OTHER` and a slice of 1 ms, and so preempts training | 18 | 178 | Higher |
| While three quarters of the cores are busy, training waits 4 ms for each descendant, up to 50 ms | 30 to 32 | 201 | Higher |
| A satellite is pinned to its core during the sync | 30 to 31 | 156 | 3% lower, within the noise |

With preemption, the time only moved from waiting for a core to being blocked. So the kernel probably books part of a wait for the disk as a wait for a core.
A sync takes 1.3 ms while 600 satellites share the disk, whatever the scheduler does.

| Rejected without building | Reason |
|---|---|
| Forward the plan within a host before the sync. The child's sync of the same file then covers the parent's debit. | It would save about 40 ms an epoch. But a power loss could leave a recorded transmission without its debit. |
| Let a child debit on a hint, and act on a second message | The same gain, with every debit durable before its action. But a satellite would debit a plan that has not reached it, and 42,000 more messages would add about 5 s of CPU time. |
| Sync a reserve for the next plan in advance | After a power loss the reserve would count as spent, which changes the result. |
| Run independent chains of hops at once | It might save 65 ms an epoch. The time service would have to predict each relay's status, and `resume` would need a clock for each node instead of one for the job. |

## What stands in the way

This section precedes the [batches of hops](hop-batches.md), which replaced the early charge.

**The hops.** One traced epoch had 11 hops in 140 ms, and 7 of them, with 100 ms, were the one chain of a checkpoint. Running independent
chains at once would thus gain at most 40 ms. It would also need a new rule for `resume`, which takes a hop that is overdue for the sign of an old disk.
A hop is four steps in a row: the charge (0.9 ms), the sender's debit (1.9), the receiver's debit and custody (2.5 to 7), and the acknowledgement (1.3).
Their profiles were flat before the third attempt:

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
| Pack the next plan's arrays during the round | 6 |
| Fewer checkpoints while the accuracy is far from the target. This changes results. | Up to 70 |

Only running an epoch's hops during its own round would hide most of them. The leader would have to save its state in the middle of an epoch, and
each relay would have to order a hop's debit after the plan's.

**The descent.** Each of 32 levels syncs its debit before it forwards the plan. A lone sync takes 0.3 ms, but the median is 1.2 to 1.9 ms while 600 satellites sync.

**`pairwise`** has 948 epochs of two satellites, and every step waits for the previous one. No function has over 7% of an epoch's 63 ms, apart from the wait for the planner (9 ms).
