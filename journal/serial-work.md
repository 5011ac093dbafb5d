# The serial work of a run

## The problem

On 32 idle cores, the checked reference run (seed 312, empty cache) took 31.8 s at 84e8d7ac, with 207 s of CPU time. The limits are
21 s and 170 s. **Neither is shown to hold.** `benchmarks/run_timeline.py` split one run of 58 epochs there. Tracing raised it to 35.3 s.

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

## What is left

- The descent and the reduction take 204 ms, although their CPU time would fill 32 cores for about 100 ms. Satellites use `SCHED_BATCH`
  with slices of 100 ms, so a relay may wait for a training step at each of 36 levels. Repeat the last experiment on an idle machine.
- Even if the changes above removed all the time that they address, the reference run would take about 26 s.
- `pairwise` and `water_only` were not timed against 0ed03b7 on an idle machine. `pairwise` ran 588 rounds here, and 371 at 0ed03b7 with another seed.
- A round of ResNet-18 was not timed against 0ed03b7 either. The 6 GiB for model workers allow only 12 of them, whatever the number of cores.
  No option prunes model files.
