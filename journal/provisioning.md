# Provisioning and the cache

The cache of rendered tiles that this entry describes is gone: see tile-references.md.

## Problem
A reference run starts from 12 million tiles, 9.3 GB. Comparisons use hundreds of seeds, at once, on
disks as small as 32 GB. All timings are from a 32-core AMD EPYC virtual machine with ext4, shared
with other jobs (load average 7 to 24), so they are noisy.

## Roofline
The disk. The same workers writing and syncing prepared bytes reach 1.5 to 1.9 GB/s. Alternating
runs of `benchmarks/provisioning.py`, in seconds:

| Satellites | Cold | Bare write and sync | Ratio | Cached |
|---|---|---|---|---|
| 600 | 8.15, 7.94, 7.13 | 6.15, 6.01, 5.08 | 1.33, 1.32, 1.40 | 0.87, 0.51, 0.65 |
| 60 | 1.41, 0.62, 0.77 | 0.76, 0.54, 0.79 | 1.86, 1.14, 0.97 | 0.31, 0.05, 0.02 |

The cold figure includes linking and syncing the run's directories, which is the whole cached cost
and is absent from the bare write. Rendering takes 1.7 to 2.7 µs a tile with its checksum, or about
22 core-seconds in all, so on a few cores the CPU is the limit instead: 60 satellites took 1.1 to
2.6 s on 4 contended cores.

## Rendering
Tiles are grouped by transform, and each group is one gather through a byte-index table that
combines crop, flip, rotation and patch order. µs a tile for the gather alone, groups of 100:

| Gather | µs |
|---|---|
| **`take` of single bytes** | 1.09 |
| `take` with `mode="clip"`, `mode="wrap"` | 1.27, 1.48 |
| Fancy indexing | 1.45 |
| Transpose, take rows, transpose | 1.52 |
| 3-byte pixels as a void type | 1.58 |
| 6-byte pixel pairs (needs pre-rotated copies of the images) | 1.09 |
| Pixels padded to uint32 | 1.06 |

Wider elements were expected to win and did not, so the byte gather, which serves any band count,
stays. Fetching the image rows with `take` instead of indexing cut that part from 0.51 to 0.31 µs.

## Tried without gain
- Two workers a core, to overlap rendering with `fsync` (60 satellites, 4 cores): 1.81, 1.14, 1.39 s
  against 2.42, 1.66, 1.12 s. That is within the noise.
- Syncing 600 satellite directories from 16 threads: 0.19, 0.21, 0.24 s against 0.25, 0.24, 0.22 s
  from one.

## The data set entry
Decoding the EuroSAT zip takes 2.4 to 4.4 s on 32 cores and 5.3 s on 4; it happens once and was not
tuned. The cached form is one checksummed file that loads in 27 to 54 ms (synthetic: 1.07 s cold,
15 ms cached). An extracted directory takes 0.35 s when cached, because each of its 27,000 files is
checked for changes. Checking only the directories' times would miss an image edited in place.

## Safety
- Runs hold hard links, so eviction needs no reference counts or leases. The price is that evicting
  a linked entry frees no space until its runs drop their links; the free-space check counts only
  unlinked files as evictable.
- A segment is valid only if the manifest, published after the segments are synced, has its size and
  modification time. This also catches a write through a run's link, which the read-only mode does
  not prevent for root.
- Leaving other damage to the per-tile checksums was a mistake: a file that kept its size and time
  was linked into every later run. The manifest now holds an XXH3 digest, verified before each use.
  1.86 GB in the page cache take 0.16 to 0.17 s and 0.7 core-seconds (14 workers, load average 40).
  The change time is no substitute, because every new hard link changes it and a media error does
  not. Evicting the file when a satellite finds a bad checksum would cost nothing, but would still
  spoil one run.
- Lock files are never deleted, because that races with waiters. Keys share 4,096 of them.
- Workers are plain forks. A `multiprocessing` pool cannot start inside a daemonic worker, and
  executor workers can outlive a killed parent.
