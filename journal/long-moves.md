# Keeping epochs and `resume` flat while tiles move

## Problem

The job has 16 satellites, captures and the policy `full`. It is `SCENARIO` in [the bug's file](bugs/resume-time-grows-with-moves.md). Each epoch splits the new
captures among all satellites, so a satellite gains about 5.6 ranges and 1.2 files an epoch. That is the policy's result, and must not change.

At c596d0f1, an epoch took 0.24 s of CPU time near epoch 20, and 1.99 s near epoch 665. The limits are 1.3 times for epoch 675 over epoch 20,
and 1.5 times for `resume` at round 420 over round 20.

## Where the time went

These are seconds in six epochs under `cProfile`, on the in-process engine, at c596d0f1. Some rows overlap.

| Part | Epoch 26 | Epoch 200 | Why it grew |
|---|---|---|---|
| All | 5.07 | 18.53 | |
| `reconcile_ownership` | 0.39 | 4.16 | Each release rebuilt all extents. |
| `_sync_segment` | 0.45 | 1.83 | So did each new segment, and `is_replaced` compared every file. |
| `stage_tiles` | 0.34 | 1.57 | It counted all held tiles, and listed the directory. |
| `_build_report` | 0.30 | 1.59 | It merged and subtracted all owned ranges. |
| `train_round` | 0.16 | 1.31 | The sampler walked each class's ranges. |
| `ListedTiles.from_rows` | 0.14 | 1.26 | It made six passes over the plan's rows. |
| The history's scanner | 0.07 | 0.77 | Each event rebuilt the store's ranges. |
| `select_shipments` and `list_kept_ranges` | 0.02 | 0.16 | They sorted the whole ownership map. |

The planner did not grow. It sees counts, not ranges.

## The steps

Each row adds to the one above. The figures are CPU seconds an epoch, on a machine whose speed varied by a factor of two.

| Step | Epochs 207 to 246, one run | Epochs 664 to 675, three alternating runs |
|---|---|---|
| c596d0f1 | 1.31 | 1.99 (one run, of epochs 664 to 667) |
| 1. The store and the collector change only what a record touches | 0.64 | Not measured |
| 2. So do the satellite's machine and the leader, still on lists of tuples | 0.35 | 0.44, 0.49, 0.34 |
| 3. `RangeSet` holds the owned and the held tiles | Not measured | 0.26, 0.30, 0.42 |
| 4. The disk keeps its set of segments, and `tensors/` is listed less often | Not measured | 0.33, 0.30, 0.39 |
| Step 4 in epochs 24 to 35 | | 0.28, 0.23, 0.28 |

Step 4 is below that noise. In a profile, its first half had cost 10 ms of epoch 670, and its second half 8 ms of epoch 2,000 of training on the ground.
The late epochs also do more work: 16 of them had 15 solves and 2,150 stagings, against 8 and 1,709.

**Lists of tuples were a wrong guess.** Step 2 skipped equal runs of two lists by comparing slices, which should have taken 40 ns a range. It took about 400 ns, probably because
the tuples are scattered over the heap, and a slice touches each one. Sharing the tuples of the index and of `held` helped only those two lists.
`RangeSet` keeps the bounds in one `array`, so a copy is a `memcpy`, a search is `bisect`, and NumPy compares two sets. It equals a list of tuples, so no record changed.

## Noticing a changed file

| Option | Verdict |
|---|---|
| Several epochs in one segment, or merging old segments | Rejected. It changes the format, the checker and the disk faults, and a segment would no longer be immutable. |
| inotify | Rejected. Linux allows a user 128 instances by default, and a host runs 600 satellites. |
| Only the directory's mtime | It misses a change in place, and one in the same tick of the clock as the store's own. |
| **The mtime, the files in use, and a periodic scan** | Chosen. |

After each of its own changes, the store sets the directory's mtime back by 1 ns, so any later change shows. A check then compares:

- every file, if another program has created, removed or renamed one, or if the mtime cannot be set;
- otherwise the journal and all other files that are no segments, the segments that were read or written since the last check, and those of tiles that may get a receipt for a transfer;
- every file once in `1 + file count // 16` checks. A store of under 16 files thus behaves as before.

**The cost:** in a store of many files, a segment that is truncated in place and not used is found later than at the next plan: within about 14 epochs at 800 files.
It is still found before its tiles are used, since each read verifies their checksums. A corrupt byte was always found only then.

## `resume`

These are CPU seconds at round 420, in three alternating runs. The history has 30 MB.

| Part | c596d0f1 | Steps 1 to 3 | Reading adjacent records at once, and a lazy `TileIndex.ranges` |
|---|---|---|---|
| Recovering four stores | 9.98, 7.14, 6.26 | 0.38, 0.53, 0.29 | 0.17, 0.29, 0.18 |
| Scanning the whole history | 9.64, 9.81, 7.49 | 0.30, 0.39, 0.23 | The same code |

A linear scan would still take many seconds for 1.6 GiB. So the scanner also writes a snapshot of its collector, whenever the history has grown by 4 MiB and by eight times the last snapshot.
It names each file's length and a hash of its last 4 KiB, so a power loss or a restored backup invalidates it. With it, the scan took 0.07 s under `cProfile`.

## The log of an empty host

An empty host fetched 2,865 entries of 2 kB from one peer, through a local etcd of three members.

| Code | Range requests | Transactions | Seconds |
|---|---|---|---|
| c596d0f1 | 2,917 | 2,863 | 13.1, 12.6, 12.8 |
| One range for 32 entries, and one transaction for up to 64 | 143 | 49 | 1.0, 1.2, 1.4 |

## Result

| Machine | Epochs 665 to 685 over 10 to 30: CPU, wall clock | `resume` at round 20, and at round 420 |
|---|---|---|
| 32 cores, first run | 1.09, 1.05 | 3.3 s, 3.8 s |
| The second run | It exceeded its timeout of 220 s, while its cores waited 14 s for their host. | |
| The third run | **1.31**, 1.26 | 2.6 s, 3.1 s |
| 2 shared cores, before the last column above | | 3.7 s, **5.6 s** |
| 2 shared cores, after it | | 4.8 s, 6.5 s |

The means of 100 epochs show no trend in either run: 0.24, 0.29, 0.23, 0.27, 0.24, 0.24, 0.22 s, and 0.27, 0.25, 0.23, 0.22, 0.22, 0.22, 0.28 s.
With a horizon of 200 s, the old and the new code give the same model, and pass `check`.

| Other mode | Early and late profile |
|---|---|
| Crashes, pauses, partitions and failed contacts | Flat over 250 epochs |
| FedBuff | Flat for each session over 600 epochs. The late epochs had 2.6 times the sessions. |
| A leader in orbit, without an archive | Subtracting from one large range looped over the store. That is fixed, but was not profiled again. |
| Training on the ground | `tensors/` was listed twice for each version. That is fixed too. The relays' backlog also grew over 2,000 epochs. |
| One random fault an epoch, with disk faults | **From 0.23 to 0.68 s in 250 epochs**, see below |

## What still grows

- **With the damage that is outstanding.** In the last job, 34,310 tiles were missing at the end. Each plan lists them, each report names them, and a store reads its set-aside tiles and unindexed segments again at each plan.
- **With the ranges, at the speed of NumPy.** A plan carries all ranges of the changed classes. Comparing and copying them takes about 20 ms of epoch 670.
- **With the stored tiles.** A start verifies each one.
- **With the bytes of the history and the log, and with the contacts.** A start searches the history for holes at about 2 GB/s, reads the log for its checksums, and computes the past contacts again (0.15 s more at round 420).
- A start replays up to 256 epochs of the log, as [before](compaction.md). On several hosts, a follower lists `tensors/` for each version.

The job of 600 satellites, whose `resume` had started nothing in 338 s, was not repeated.
