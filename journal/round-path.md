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
| The client state and its directory | The log is synced after every 128 KiB. The state is only a training aid, so a power loss may take it back to an older version. A kill loses nothing. |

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
