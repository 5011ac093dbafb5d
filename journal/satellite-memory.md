# A satellite's private memory

## Problem

The reference run had 6.0 GiB of summed PSS against a goal of 4. That needs at most 6.3 MiB of
private memory per satellite, and the median was 9.6.

## First attempts, which gave up too early

The guess was that reference counts and bytecode specialization dirty the parent's pages, that
`gc.freeze()` cannot prevent it, and that nothing else could either.

| Attempt, at 800 samples | Private memory after 8 epochs |
|---|---|
| The baseline commit | 10.9 MiB |
| Fill the holes of Python's allocator before the fork | 10.8 to 11.0 |
| Fill the holes of `malloc` before the fork | 10.7 |
| `malloc_trim` after each report | 10.1 to 10.3, with 200 more page faults a round |
| That, and importing the `idna` codec before the fork | 9.2 |
| Those, and running a whole simulated job in the parent first | 9.1 |

Releasing the training buffers was rejected on an estimate of its page faults, without a measurement.

## What showed the way

Three measurements replaced the guess.

- **Comparing each private page with the launcher's** (`/proc/PID/pagemap` and `mem`). 2.4 MiB of the
  heap were data. Over 6 MiB were pages that differed in a few words, or in none.
- **Forking an idle child from a satellite in round 8** makes all its pages shared again. It then
  dirtied only 3.4 MiB in the next round and 4.2 MiB in five. Half of the copies came from code that
  runs once.
- **An empty child.** `os.fork()` alone left 1.6 MiB private, against 0.1 MiB for libc's `fork`. The
  at-fork hooks did it: `filelock` 0.7 MiB, `threading` 0.55, `logging` 0.1, `random` 0.1. After libc's
  `fork`, `uvloop.run` of an empty coroutine cost 2.1 MiB.

`perf record -e page-faults` also showed `pthread_create`: uvloop's `sock_connect` resolves even a
numeric address in libuv's pool of four threads. That is also why `idna` was loaded.

## Changes

Median private memory of 600 satellites after 10 to 14 epochs of `lab.toml`, one run each. Identical
settings differed by up to 0.08 MiB.

| Change, in this order | MiB |
|---|---|
| Before (5900cde) | 9.57 |
| Training buffers and tile reads in mappings that are released after each round; a 64 KiB checksum block; no resolver threads | 8.23 |
| `epoll` and non-blocking sockets in place of uvloop; `flock` in place of `filelock` (measured together) | 6.89 |
| Build each satellite's energy model before the fork | 6.33, 6.41 |
| Clear the interpreter's attribute cache before the fork | 6.06 |
| One copy fewer when an array is encoded | 6.04 |

The attribute cache holds a reference to each entry's name. A child that evicts an inherited entry
decrements that count, on a page that it would never touch otherwise.

Released memory comes back cheaply only as huge pages. Time to map and touch 1 MiB:

| Method | 1 process | 16 processes |
|---|---|---|
| 4 KiB faults | 660 µs | 2,410 µs |
| `MAP_POPULATE` | 551 µs | 1,626 µs |
| A new huge-page mapping | 88 µs | 123 µs |
| A kept huge-page mapping, after `MADV_DONTNEED` | 61 µs | 84 µs |

The transport keeps one `Connection` for all processes. It needs only four methods of an event loop,
which asyncio has in launchers and coordinators and `EpollPoller` has in satellites. The price is
that the non-blocking TLS handshake is our code.

None of this made a run faster. On an otherwise idle machine with 8 cores and 2,048 samples, the
old code took 92, 84 and 111 s, and the new code 91, 84 and 117 s.

## Tried and not kept

| Idea | Result | Why not |
|---|---|---|
| Reset signals and freeze objects once in the forking process | 6.89 to 6.93 MiB | No gain, although the same calls cost an empty child 0.35 MiB |
| A low `M_MMAP_THRESHOLD`; `gc.disable()`; `gc.collect()` before the fork | Within 0.02 MiB | No gain |
| Fill the holes of Python's allocator | −0.04 MiB, and 640 MiB more in total | The filler costs more than it saves |
| Fill the holes of `malloc` | −0.29 MiB alone, −0.03 after the last two changes | No gain left |
| Train in the parent first | −0.07 MiB | Within the noise |
| Run the satellite in a thread, for a fresh `malloc` arena | −0.67 MiB alone, −0.23 at the end | It rests on a glibc detail, and the goal is met |
| libc's `fork` through `ctypes` | −0.22 MiB at the end | CPython requires its after-fork work before a child runs Python |

## Limit

A satellite holds 4 MiB more while it trains, so the total depends on how many train at once. With
the 100 ms time slices of Linux 6.12 and later, about one per core does: 3.86 GiB at the peak. With
3 ms slices, which imitate an older kernel, the peak was 4.58 GiB. A per-host semaphore would remove
that dependence, but a stopped satellite must not keep its slot. It was not built.

## With second-order algorithms

Codecs, Kronecker factors and streams raised a satellite to 7.2 MiB, and the 600 to 4.3 GiB. Counting
page faults per function gave a flat profile: 1.25 MiB precede the satellite's first line, and no
function copies over 0.25 MiB. Private memory of 120 satellites after about 10 rounds of `kfac`:

| Change | Gain by itself | Kept |
|---|---|---|
| Run each candidate recipe in the launcher first (0.03 to 0.1 s) | 0.40 to 0.45 MiB. It was within the noise with plain SGD. | Yes |
| `malloc_trim` after training | 0.37 MiB, for 110 more page faults a round | Yes |
| `malloc_trim` when a plan's actions have ended | 0.42 MiB, for as many faults; 0.16 MiB on top of the previous row | Yes |
| Fill the holes of `malloc` | 0.13 MiB | No |
| That, with no garbage collector and no `faulthandler` | 0.07 MiB | No |
| A fresh `malloc` arena, with the trim | 0.27 MiB worse | No |

The reference run now peaks at 3.87 GiB (`benchmarks/measure_run.py --memory` with 2,000 tiles a
satellite; the machine was overloaded, so the samples were seconds apart). The trims raise the page
faults from 1.2 to 2.1 million, and the system time from 10 or 12 s to 14 s.

## Ten thousand processes on one machine

With 5,400 satellites, a machine with 64 GiB ran out of memory. Each took 10.0 MiB of private pages, and 1.9 MiB of page tables and other
kernel memory, which PSS omits. Comparing a satellite's 8.8 MiB with the launcher's pages (60 satellites, round 25) showed that **only 0.65 MiB
were data**. 2.9 MiB were equal to the launcher's, and 2.6 MiB differed in at most four words. Strings alone accounted for 2 MiB.
These are reference counts, which CPython 3.11 cannot stop writing.

| Change | Private MiB, idle | Private MiB, round 25 | Kept |
|---|---|---|---|
| Before | 3.9 | 8.8 | |
| A forker builds all satellites of its share, and then forks them | 1.7 | 7.9 | Yes |
| That, with libc's `fork` | 1.4 | | No: it skips the hooks of the user's libraries |
| Training in model workers | | 8.3 | No |
| Filling the allocators' holes (incomplete for small blocks) | | 8.5 | No |
| Both, and a trim after each plan | | 7.5 | No |

So a trainer's memory cannot be halved. A large fleet fits only because [most of it gets no plan](sparse-plans.md).

Every child copies the page tables of the launcher's anonymous memory, so that counts 10,000 times:

| Finding | Change | Effect |
|---|---|---|
| The launcher built an energy model for each satellite. | The forkers build them. | With Starlink, page tables fell from 11.4 to 10.3 GiB. |
| The 32 threads that hash the images left 200 MiB in glibc's arenas, which `malloc_trim` skips. It did not show on 3 cores. | One arena | With 600 satellites, page tables fell from 0.5 to 0.35 GiB. |
| A fork and an exit touch every mapped page. | `MADV_COLLAPSE` before the forks | On 3 cores, 17.2 to 12.1 ms of CPU time for each process. The page tables stay, since the kernel reserves one for each huge page. On 32 cores the gain was within the noise. |

A satellite could also have no process until its first message. That was rejected: a poll or a scheduled fault would start all of them in
mid-run, and a disk fault would strike a store that is not yet open, unlike in the in-process engine.

## The heap's free blocks, again

Filling the holes of `malloc` was rejected three times above, always by a measurement before round 30. A longer job showed what that had missed.
A satellite's RSS stayed at 66.7 MiB while its PSS kept growing, and 6 MiB of its inherited C heap were private by round 2,000. glibc hands out each inherited free
block in turn. `seal_heap` now allocates all of them in the launcher before it forks.

These are the PSS of a satellite without a role and of all processes, in MiB, in [the long job](../docs/benchmarks.md#long-jobs) with 24 satellites. Each is from one run.

| Round | Satellite: before | Sealed | All: before | Sealed |
|---|---|---|---|---|
| 25 | 10.7 | 10.4 | 328 | 323 |
| 70 | 12.1 | 11.1 | 359 | 341 |
| 150 | 13.0 | 11.5 | 383 | 353 |
| 500 | 14.5 | 13.0 | 423 | 394 |
| 2,000 | 14.7 | 13.2 | 444 | 415 |

The reference run gains little: it peaked at 5,489 MiB, against 5,570 at an earlier commit. That is 8.7 MiB a satellite, so 60 GiB hold about 7,000 satellites that train.
The 3.2 MiB of the C heap that a satellite still copies are spread evenly over it, and are probably code objects that the interpreter specializes.

The estimate of `validate` had assumed that a satellite copies 63% of its pages within 120 rounds. The table gives about 250, but then the estimate
falls below an earlier peak of a small fleet. 200 rounds take the estimate for the reference run from 1.32 to 1.23 times its peak. 0.13 of that is the kernel's memory, which the PSS omits. A satellite without a plan now counts 3.5 MiB
instead of 3, as [Starlink's forks](ten-thousand-satellites.md#on-one-machine) showed. Both constants are fitted to the runs that report them.

The long job's estimate did not fall with its memory, and is now 1.30 times too high. Lowering the 4.5 MiB that a satellite copies would correct that, but the peaks
that the estimate is tested against predate the sealed heap, and would have to be measured again.

Sealing hardly changed the growth from round 500 to round 5,000: 394 to 438 MiB, or 1.11x. A satellite then also trimmed its heap when it ceased to be a standby.
Two of the three that had grown most ended about 2 MiB smaller. But the launcher grew by 4.1 MiB in that run and by 1.0 in the other, so the job went from 384 to 431 MiB, or 1.12x.
