# Where the time goes

The main job is `run examples/orbit.toml --check --seed 312` with an empty cache: 600 satellite processes, 70 epochs, 68 rounds.
`benchmarks/timeline` records every handler, sync and socket write of every process, with its CPU time and its wait for a core
(`/proc/self/schedstat`). The machine was an idle virtual one with 32 cores of an AMD EPYC, 64 GiB and ext4. Each figure is from one run.

The questions, written before the runs:

1. Do the processes compute or wait, and for what?
2. Does a relay wait behind training steps? Compare short time slices for relays with the long ones.
3. What breaks first with 2,800 satellites, and with the 10,476 of Starlink, on one such machine?

## The first table, at e44cc8d8

The run took **36.9 s and 240 s of CPU time** (38.1 s and 250 s with tracing). **The limit is about 7 s.** It counts 0.6 s of imports,
1.2 s to decode the images, 0.3 s to fork and end 600 processes, 0.8 s for `check`, and 70 epochs of 58 ms. An epoch cannot be shorter than
its chains: a debit is synced before each of 32 levels of the descent (0.3 ms each), 65 messages follow each other (0.1 ms), one
satellite trains (1 ms), 15 parcel hops need four syncs and six messages each (1.8 ms), and the leader steps and logs twice (14 ms).
The floor of 28 s of CPU time is no bound on 32 cores.

| Phase | Total, s | 50% | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| Start | 4.1 | 4.11 s | 4.14 s | 4.14 s | No tail. All wait for 3.4 s of serial work, and for the last fork. |
| The first search | 6.6 | | | 10.7 s | One core rolls out three candidates. The forecast's process repeats that. |
| Broadcast | 7.8 | 55 ms | 97 ms | 112 ms | It is 32 levels below the leader. |
| Training | 0.1 | 57 ms | 99 ms | 114 ms | It got the plan last. |
| Reduction | 2.8 | 81 ms | 117 ms | 154 ms | The leader waits for a chain of 33 reports. |
| Serial work between epochs | 12.1 | 170 ms | 250 ms | 341 ms | Epochs with more parcel hops. The percentiles are over epochs. |
| End and results | 1.7 | 34.54 s | 34.58 s | 34.95 s | The last is the process that verifies the stores. |
| `check` | 0.8 | | | 36.0 s | |

The times of an epoch count from its first plan, and are means over the epochs. No satellite is slow, and none has more work.

| Single requests | Count | Median, ms | Slowest 1%, ms |
|---|---|---|---|
| A plan's handler | 41,925 | 3.0 | 10.3 |
| A training step | 41,094 | 2.0 | 9.3 |
| A report's handler | 41,925 | 0.4 | 1.2 |
| A sync | 58,350 | 1.2 | 6.9 |
| A socket write | 119,418 | 0.06 | 0.16 |
| A parcel hop | 1,063 | 7.0 | 22.9 |
| An append to the log | 1,533 | 0.9 | 2.5 |

| The satellites' time in an epoch | Until 90% have reported | In the tail |
|---|---|---|
| Computing | 2.7% | 0.2% |
| Sending | 0.1% | 0.0% |
| On disk | 1.5% | 0.0% |
| Waiting for a core | 0.8% | 0.0% |
| Waiting for the plan | 44.3% | 0.0% |
| Waiting for children | 15.1% | 2.6% |
| Finished | 35.5% | 97.2% |
| **Cores in use** | **59%** | **5%** |

Between epochs, one core of 32 works. Over the run, 20% of the cores are in use.

| An epoch's critical path | Handlers | CPU, ms | Waiting for a core, ms | Blocked in a sync, ms | Wake-ups, ms |
|---|---|---|---|---|---|
| Plans | 32 | 44 | 15 | 40 | 1 |
| Training | 31 | 11 | 2 | 0 | 1 |
| Reports | 33 | 29 | 0 | 0 | 11 |

**The processes mostly wait**, for three serial things: the first search, the chain through the tree, and the parcel hops.
Training takes a third of the CPU time, but hardly delays anything. The earlier guess that relays wait behind training steps was wrong: with slices of
2 ms for relays and 100 ms for training, the run took 37.3 s, and the path waited 21 ms for a core instead of 18.

## Other jobs at that commit

| Job | Wall-clock time | CPU time | Where it goes |
|---|---|---|---|
| `pairwise`, 948 epochs | 70.9 s | 84 s | All serial. An epoch takes 63 ms: the leader's handlers 24, waiting for the planner 9, training 4, routing 4, hops 4, appends 4. The first search takes 3.7 s, and the results and `check` 3.6 s. |
| 2,800 satellites, 42 rounds | 69.5 s | 904 s | Start 15 s, of which 4.2 s forecast the memory, and forks take 4.9 s. An epoch takes 648 ms with 71% of the cores in use, and 313 ms of serial work. Ending the processes takes 4.5 s, and `check` 2.9 s. |
| 5,400 satellites | Ran out of memory in round 7 | | A satellite took 12 MiB: 10.0 of private pages, 1.3 of page tables and 0.6 of other kernel memory. The estimate had admitted the run. |
| 10,476 satellites | Not started | | The estimate is 110 GiB. The launcher also needs 31,940 descriptors, and the machine allowed 20,000. |

## The second table, at b5ad8ee0

The questions for the later runs were: what do the changes gain, on how many cores should a launcher fork, does Starlink fit into 64 GiB and
20,000 descriptors, and do rounds stay short on several machines? [Ten thousand satellites](ten-thousand-satellites.md) answers the last two.

The run took **36.0 s and 229 s of CPU time**, again for 70 epochs. **This machine was about 30% slower than the first**: unchanged steps, such as
decoding the images and appending to the log, took 1.3 times as long. Only [alternating runs](serial-work.md#against-release-040) compare commits. The limit is the same 7 s.

| Phase | Total, s | 50% | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| Start | 5.3 | 5.25 s | 5.25 s | 5.25 s | All wait for 4.0 s of serial work, and for the last fork. |
| The first search | 0.2 | | | 5.5 s | It takes 0.9 s, mostly beside the forks. |
| Broadcast | 9.2 | 66 ms | 116 ms | 132 ms | It is 32 levels below the leader. |
| Training | 0.1 | 68 ms | 117 ms | 133 ms | It got the plan last. |
| Reduction | 2.8 | 96 ms | 138 ms | 173 ms | The leader waits for a chain of 33 reports. |
| Serial work between epochs | 15.0 | 218 ms | 307 ms | 343 ms | Epochs with more parcel hops |
| End and results | 2.2 | 33.98 s | 34.02 s | 34.37 s | The process that verifies the stores |
| `check` | 1.0 | | | 35.8 s | |

| Single requests | Median, ms | Slowest 1%, ms |
|---|---|---|
| A plan's handler | 3.8 | 14.6 |
| A training step | 2.1 | 8.9 |
| A report's handler | 0.5 | 1.4 |
| A sync | 1.9 | 10.8 |
| A parcel hop | 8.8 | 28.1 |
| An append to the log | 1.2 | 2.8 |

Until 90% had reported, the satellites computed or sent for 2.5% of their time, were on disk for about 2%, and waited 0.6% for a core, 45% for the
plan and 15% for their children. 35% of it they had finished. (This trace counted each sync of a gauge twice, which these shares correct.)
53% of the cores were in use, and 5% in the tail. The critical path had 93 ms of CPU time, 58 ms in syncs, 16 ms of waiting for a core, and 7 ms of wake-ups.

The first search is gone from the path. The two chains remain, and [the serial work](serial-work.md#what-stands-in-the-way) says why.

## The third table, at c596d0f1

This is the code after the fixes of lost data, and before the work on its speed. The run took **52.9 s and 379 s of CPU time** with tracing, for 71 epochs, on 32 idle cores.
**That machine's disk was slow:** a sync took 4.7 ms instead of 1.2 to 1.9. A second run took 55.7 s, and `water_only` 48.9 s. The limit is the same 7 s.

| Phase | Total, s | 50% | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| Start | 6.6 | 6.57 s | 6.59 s | 6.59 s | All wait for 5.4 s of serial work, and for the last fork. |
| Broadcast | 25.6 | 180 ms | 323 ms | 360 ms | It is 32 levels below the leader, and each level waits for a sync. |
| Training | 0.1 | 186 ms | 327 ms | 362 ms | It got the plan last. |
| Reduction | 3.0 | 269 ms | 367 ms | 404 ms | The leader waits for a chain of 33 reports. |
| Serial work between epochs | 13.5 | 179 ms | 257 ms | 376 ms | Epochs with more parcel hops |
| End and results | 2.6 | 50.11 s | 50.14 s | 50.89 s | The process that verifies the stores |
| `check` | 1.3 | | | 52.9 s | |

| Single requests | Count | Median, ms | Slowest 1%, ms |
|---|---|---|---|
| A plan's handler | 42,523 | 9.8 | 48.1 |
| A training step | 41,605 | 7.1 | 25.5 |
| A report's handler | 42,523 | 0.6 | 2.8 |
| A sync | 98,241 | 4.7 | 35.0 |
| A parcel hop | 1,099 | 7.4 | 18.7 |
| An append to the log | 1,578 | 1.2 | 3.1 |

Until 90% had reported, the satellites computed or sent for 1.3% of their time, were on disk for 3.9%, and waited 0.3% for a core, 45% for the plan and 16% for their
children. 34% of it they had finished. 34% of the cores were in use, and 4% in the tail. The critical path had 137 ms of CPU time, 248 ms in syncs, 12 ms of waiting for a core, and 7 ms of wake-ups.

The satellites now also sync their training state, so there are 98,000 syncs instead of 56,000, and the descent's syncs queue behind them.
That made the syncs of the descent the first target, and the parcel hops the second.

## The fourth table, at 8ecea834

This is the code with [the group commits](group-commit.md) and [the batches of hops](hop-batches.md). The run took **23.4 s and 225 s of CPU time** with tracing, for 71 epochs, on 32 idle cores and with compiled bytecode.
The limit is the same 7 s.

| Phase | Total, s | 50% | 90% | Last | Why the last was last |
|---|---|---|---|---|---|
| Start | 4.4 | 4.39 s | 4.41 s | 4.42 s | All wait for 3.3 s of serial work, and for the last fork. |
| Broadcast | 6.8 | 47 ms | 80 ms | 95 ms | It is 32 levels below the leader. |
| Training | 0.2 | 53 ms | 85 ms | 99 ms | It got the plan last. |
| Reduction | 2.5 | 74 ms | 103 ms | 134 ms | The leader waits for a chain of 33 reports. |
| Serial work between epochs | 6.5 | 92 ms | 116 ms | 151 ms | Epochs with more parcel hops |
| End and results | 1.8 | 21.46 s | 21.49 s | 21.99 s | The process that verifies the stores |
| `check` | 0.9 | | | 23.4 s | |

| Single requests | Count | Median, ms | Slowest 1%, ms |
|---|---|---|---|
| A plan's handler | 42,523 | 0.9 | 24.2 |
| A training step | 41,605 | 3.6 | 31.3 |
| A report's handler | 42,523 | 0.4 | 1.6 |
| A sync | 11,334 | 1.1 | 38.3 |
| An attempt at a batch of hops | 270 | 0.6 | 40.9 |
| A single parcel hop | 138 | 7.8 | 22.8 |
| An append to the log | 597 | 0.9 | 3.2 |

Until 90% had reported, the satellites computed or sent for 3.5% of their time, were on disk for 0.1%, and waited 3.6% for a core, 44% for the plan and 15% for their
children. 34% of it they had finished. 66% of the cores were in use, and 4% in the tail. The critical path had 83 ms of CPU time, 3 ms in syncs, 37 ms of waiting for a core, and 11 ms of wake-ups.

The disk has left the rounds. What remains is the CPU time of the chains through the tree, 3.9 s of hops, and 7 s at the start and the end.

These untraced runs alternated with 1e7ce313 on the same machine. They are in seconds, and in their order.

| Job | Measure | 1e7ce313 | 8ecea834 | Ratio of the medians | Limit |
|---|---|---|---|---|---|
| `ocean` | Wall-clock | 31.3, 28.4, 29.7 | 21.1, 22.6, 20.1 | 1.41x | 1.4x |
| | CPU | 198, 180, 195 | 185, 196, 180 | 1.06x | |
| `water_only`, 83 and 75 rounds | Wall-clock | 40.9, 37.2, 39.7 | 27.2, 29.7, 27.9 | 1.43x | 1.4x |
| | CPU | 260, 230, 239 | 227, 236, 229 | 1.04x | |
| `pairwise`, 493 and 481 rounds | Wall-clock | 81.7, 78.4, 78.8 | 77.7, 79.1, 79.9 | **1.00x** | 1.4x |
| | CPU | 85, 85, 84 | 83, 84, 143 | 1.00x | |

**`pairwise` misses its limit**, and [its planner](group-commit.md#what-stands-in-the-way) stands in the way. The CPU time of its last run is unexplained. Its directory also grew from 252 to 333 MB.
