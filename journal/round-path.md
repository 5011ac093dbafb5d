# A satellite's path through a round

## The problem

At 0ed03b7, one satellite's work in one round took 6.5 ms of CPU time, about 2,800 Python calls and four syncs, to train on one tile.
The reference run has 45,000 such satellite-rounds. The aim was 1 ms for everything except training, and 170 core-seconds for the run.
**Neither was reached.** About 2.9 ms remain beside training.

## How it was measured

Each of 600 processes read its own CPU clock at its 3rd and 13th plan. The machine was busy, so the variants ran at the same time,
which made them comparable to about 2%. Each row is one pair of runs. The rows do not chain exactly, because the load and the training
library changed between them. No change here altered a model or a mission time.

| Change | Before, µs | After, µs | Gain |
|---|---|---|---|
| The battery is integrated with Python floats instead of arrays | 6,065 | 5,803 | 1.05x |
| One log holds the client state, instead of a file for each version | 5,803 | 5,049 | 1.15x |
| A socket is read and written once for all frames of an event | 5,161 | 5,041 | 1.02x |
| A plan is one byte string. A relay parses its own part, and forwards slices. | 5,041 | 4,649 | 1.08x |
| One sync, and a cached position in the client state's log | 4,871 | 4,478 | 1.09x |
| Product | | | 1.45x |

With all other work of that time, the checked reference run (seed 312, 32 idle cores, medians of three) fell from 419 core-seconds for
64 rounds at 0ed03b7 to 253 for 82 rounds at fa4cd084.

## From four syncs to one

| Sync | Decision |
|---|---|
| The gauge | Stays. A debit reaches it before its action. |
| The journal's account | The gauge's slot of 512 bytes now holds a copy of the account, which recovery appends to the journal if it is newer. The journal is still synced if the account has over 432 bytes, after a release of tiles, and at each scrub. |
| The client state and its directory | The log is synced after every 128 KiB. The state is only a training aid, so a power loss may take it back to an older version. A kill loses nothing. That was wrong, and [has been undone](bugs/power-loss.md). |

A job with scheduled faults writes no copy, because it would undo a fault that replaces the journal by an older one.

Two mistakes showed only in tests with simulated power losses. The first decoder of the copy ignored the slot's padding.
And an unsynced `TilesRemoved` record came back after a power loss, which moved the mission time by 19 µs. The next account now syncs it.

## What is left

A sampling profile of about 4,300 µs was flat:

| Part | µs |
|---|---|
| Training | 1,400 |
| Sockets and polling | 500 |
| Gauge and journal | 320 |
| Reading one tile | 240 to 320 |
| The state machine | 240 |
| Encoding and decoding | 200 |
| Client state | 180 |
| Executing effects | 170 |
| Adding sums | 135 |
| Leader and standbys | 130 |

The interpreter takes 54% of the time, the kernel 21% and NumPy 14%. A process runs for a few milliseconds after 599 others, so it
starts with cold caches. The guess that syncs and system calls dominate was wrong:

| Tried | Result |
|---|---|
| No sync at all, as a bound | 4,278 against 4,521 µs |
| No `sched_yield` before training | 4,618 against 4,521 µs |
| The small model trains in two warm model workers | The satellites alone need 4,003 against 4,731 µs, without the workers' time. An earlier prototype lost overall (0.92x), so this was not pursued. |

## The second attempt

The limit for the reference run is 184 s of CPU time. **It is still missed.** At c7b7be91 the run takes 210 s on 32 idle cores (seed 312, 69 rounds, median of four).

Each row below is the median CPU time of a satellite-round in 120 processes. All versions of a series ran at the same time, and gave the same model.
Differences below 1% are noise.

| Change | Before, µs | After, µs | Gain |
|---|---|---|---|
| One referenced tile is read with scalar arithmetic | 3,793 | 3,742 | 1.4% |
| A step omits repeated array operations, and the hash of the whole layout | 3,742 | 3,639 | 2.7% |
| A small client state stays in memory, and whole frames need no reassembly | 3,639 | 3,579 | 1.6% |
| A plan is forwarded before the rest of its handler runs. This aims at latency, which was not measured alone. | 3,579 | 3,576 | None |
| Without scheduled faults, no chunk marks the start of a sum. The history shrinks from 49 to 42 MB. | 3,554 | 3,460 | 2.6% |
| The recipe is decoded only when it changes | 3,693 | 3,659 | 0.9% |
| `dot` and `reduce` replace `matmul` and `einsum` on small integer arrays | 3,659 | 3,603 | 1.5% |

On 32 idle cores, the first five rows took the reference run from 250 to 226 s of CPU time, and from 38.2 to 35.7 s (7efe39f6 against 55a88184, medians of three, equal rounds).
That commit also had the slower `O_DSYNC` below. Forwarding [reports undecoded](sparse-plans.md) came earlier, and was not measured alone.

| Tried and removed | Result |
|---|---|
| A page for each gauge, written with `O_DSYNC` (fac2b604) | A microbenchmark on a loaded machine promised twice the speed. In a run, the median write took 1.7 ms instead of 1.15, and an epoch 175 ms instead of 154. |
| One `fdatasync` for all satellites that wait, without a lock (d4220310) | The disk's flushes fell from 46,000 to 28,500. The run took 29.9 s against 30.0 s, and the same CPU time. |
| List the store's directory only after its timestamp has changed | 3,603 to 3,599 µs |
| No stream tables if the plan carries the whole model | 3,599 to 3,620 µs |
| Add bit planes with half as many array calls | About 43 against 46 µs with warm caches |

### What stands in the way

A satellite-round executes only 16,000 bytecodes in 570 calls, but these are spread over 345 functions, and nearly all run once. That is 210 ns a bytecode, while a warm call of a small function takes 40 ns in all.
The cost is therefore that of cold code. Two measurements show what kind:

- A round costs the same with 24, 120 and 600 processes (3.6, 3.8 and 3.6 ms). The guess that the processes overflow the last-level cache was wrong, so prefetching from memory cannot help.
- Removing a function gains about a third of its share in the profile. Reading a tile fell from 310 to 180 µs there, and the round by 50 µs. The next caller of the same NumPy code probably pays for loading it.

Of 3,390 µs, the update takes 970 (decoding 220, gradient 290, encoding 300), and drawing, reading and the client state 620. The plan takes 350, the store and gauge 270, messages about 500, adding sums 120, and the leader and standbys 140.

Only running one piece of code many times in a row removes that cost, as the in-process engine does with 1,310 µs. Model workers with a lean protocol might save
500 µs, which is an estimate: about 400 µs in a warm worker and 200 for the request, against 1,100. That was not built. It would still miss the limit, and satellites would no longer train in their own processes.

### Sweeps

These are CPU times on a loaded machine, of one cell of `sweep` with cached images.

| Cell | e44cc8d8 | d9409541 | Limit |
|---|---|---|---|
| The checked reference run, seed 312, one pair at the same time | 94.7 s for 60 rounds | 79.9 s for 67 rounds | About 70 s |
| `--forecast` with 200 satellites, seeds 313 and 314 | 17.9 and 17.8 s | 8.0 and 7.5 s | 8 s |

Both include the changes to the planner and the checker, from which the forecast has all its gain. No further step was batched. Encoding an update takes 147 of the engine's 1,310 µs, and [batching it](local-step.md#batches) saves about 20.

Overlapping links with computation was not examined, since these limits come first.
