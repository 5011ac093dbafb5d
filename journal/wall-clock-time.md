# Wall-clock time and memory

## Problem

At the baseline commit `lab.toml` took 31 to 35 s on 32 idle cores, and 6.8 GiB of PSS. The goals
were 2x Flower, at most 1.3x (8 cores) and 2x (32 cores) the bare SGD steps, and 4 GiB.

A sampling profiler could not keep up with 60 processes (31 s behind after 40 s). The figures come
from `cProfile` on thread CPU time in a few satellites, and from `perf` on the launcher.

| Where the time was | Measured |
|---|---|
| Forking, serially | 18 ms of CPU per fork on a busy machine: 12 s for 600. 3 to 4 s when idle. |
| A satellite's protocol work | About 3 ms a round, against 18 ms of training at 800 samples |
| The leader between rounds | 66 ms under the profiler, of which evaluation 28 |

## Changes

| Change | Gain by itself |
|---|---|
| Plan the next epoch during the current one (in the baseline) | Hides 12 ms a round, and solves of up to 0.7 s, at 600 satellites |
| Keep SciPy and OR-Tools out of the launcher, map the data set, and fork from several short-lived processes | First round 4.1-4.9 s to 1.6-1.7 s idle, and 13.4 to 2.0 s busy. These were measured only together. The lean launcher has 454 mappings instead of 1,191, and 42 MB of anonymous memory instead of 86. |
| 100 ms time slices for satellites | Median round 0.78 to 0.72 s on 24 cores; 5,200 involuntary switches instead of 26,800 |
| Forecast the five policies of `plan` in parallel | With the planner's own changes, 5.2-6.8 s to 1.8-2.5 s |
| Plan ahead again when a satellite fails | Not measured alone. Without it, every round with a failure plans on the critical path. |

## Tried without gain

- **Short slices for messages and long ones for training**, so that relays forward sooner: 0.73 to
  0.80 s against 0.72 s with long slices throughout. On four machines, four scheduling variants all
  gave 1.18 to 1.33 s a round, within the noise.
- **Four machines against one gave 2.2x, not 3x.** The first guess was plans queueing behind
  training. Per-machine CPU times showed otherwise: the same work took between 0.48 and 1.01 s a
  core from one run to the next, and the slowest machine of each run was about 90% busy. Serial
  work, etcd and the tree leave it idle for 0.10 to 0.15 s a round. Dedicated machines were not tested.

## 6,000 satellites

The first run on 40 machines, with automatic samples (964 a round), had a median round of 2.12 s
against 1.22 to 1.38 s at 600 (742 a round): 1.6x, but for 1.3x the work. Later runs compare
equal samples. Three such runs were started; the second one's figures were not retrieved before its
machines were released. `report` on the third exited within a second, and the cause was not seen.

On one 32-core machine, 6,000 processes with 1,000 tiles each ran 14 rounds in 150 s, with twice as
much system time as user time.

A later attempt on one machine ended in round 5, when a satellite died of SIGABRT without a message.
The probable cause: uvloop started four resolver threads in every satellite, which makes 30,000 tasks
against the kernel's 32,768 process ids, and libuv aborts when it cannot start a thread. It was not
reproduced on purpose. Without those threads, the same scenario ran its 14 rounds in 62 s.

Memory has [its own entry](satellite-memory.md), and so has [`check`](check-speed.md).

## The second look at four machines

One run on four machines took 73 s, and 141 to 171 s on each of them alone. The leader's machine was
busy for 64 s, against a quarter of its own 165 s. So extra work mattered as much as waiting.

| Finding, on four launchers with 4 cores each on one machine | Change | Gain |
|---|---|---|
| OpenSSL took 5.2% of the CPU time, and 79% of the bytes and 57% of the links stayed within a host | Loopback and a random token within a host | Not measured alone |
| Training was preempted despite its 100 ms slice: the calls' summed duration was 1.3 to 7 times their CPU time. Message handling had used up the slice, or waking tasks had earlier deadlines. | `sched_yield` before training, which also lets relays forward first | 25 rounds in 41.0 and 42.4 s instead of 45.9 and 48.4, with less steal time in the faster runs. System time 4.4 s instead of 5.6. |
| The first leader imported the solvers only after the election | Import them while the launchers fork | About 0.5 s, from the import time |

What remains per round: 60 to 75 ms of the leader's serial work (evaluation 22, two etcd writes 30),
and the wait for the slowest host, whose training time differs by 10% from round to round. Start-up
and the final inventory take 5 s.

| Not kept | Why |
|---|---|
| Evaluate in threads | 27 ms alone, 24 with two threads and 49 with four. Passes of 128 tiles reach 13.5 ms on four, which is 1% of a round and a second set of buffers. |
| Wait up to 1 s for TLS handshakes before training | 39 s against 41, in one run with less steal time |
| One etcd transaction for a commit and the next plan | Not built: about 15 ms a round, for a change to three log back ends |

A series of twelve alternating runs was lost, because its machines were released before the results were fetched.
Its repetition gave 59 to 60 s on four machines and 141 to 173 s on one: 2.6x, and 2.8x at 2,048 samples.

## Failover

One takeover from a silent machine had taken 3.4 s instead of 2. A standby counts a host's silence in
ticks of its event loop, and it read the leadership from etcd on that loop. If the machine also had
etcd's leader, the loop stood still during etcd's election, and the two waits added up. The read now
runs in a thread. Seven takeovers, five of them from etcd's leader, then took 1.57 to 1.94 s.

## Short rounds

With `kfac` the reference run has 13 rounds of about 15 samples a satellite, so the fixed costs
matter. The bounds are microbenchmarks. Start-up and shutdown were timed on an idle 4-core virtual
machine. The rounds could be measured only on a 32-core machine under a load above 100, so their
figures are CPU times, and probably high.

| Part | Bound, core-seconds | Measured |
|---|---|---|
| Imports | | 0.55 s |
| Hashing 9.3 GB of cached tiles, and linking them | 1.7 | 0.65 s on 4 cores |
| Fork and exit of 600 processes that have loaded NumPy, 3.7 ms each | 2.2 | 1.0 to 1.9 s to fork and 0.4 to 0.9 s to kill, on 4 cores |
| The leader's imports and first plan, beside the forks | | About 1 core-second |
| 7,800 updates at 1.05 ms, with warm caches | 8.2 | 51 to 57 core-seconds in the satellites, with the next row |
| 7,800 synced debits at 0.08 ms | 0.6 | |
| The leader's step and evaluation | | 20 to 30 ms a round |
| Results | | 0.1 s |

The whole run takes 78 core-seconds, 6x the sum of the bounds. A satellite's profile is flat: no
function has over 4% of its time. The likely cause is that each process runs some 2 MiB of code and
data once and then sleeps, so nothing is ever in a cache; page faults and system calls take a quarter.
Closing that gap needs many satellites in one process, but faults must strike each satellite separately.

| Change | Gain by itself |
|---|---|
| A forker closes the descriptors of the other forkers' satellites | 1,800 descriptors add 1.1 ms to a fork and exit of 5.8 ms, and that grew with the satellites of a host |
| At most one forker per core at a time | Not measured alone. With 60 at once on 8 cores, the leader got 2.1 s of CPU time in 12 s. |

Starting the leader before provisioning would hide up to 0.5 s. It was not built: a log entry that
precedes the stores would make a crash look like 600 empty disks.

### More satellites on one host

| Satellites | Their CPU time | The leader's | Their PSS |
|---|---|---|---|
| 600, all training | 57 s | 2.5 s | 3.9 GiB |
| 2,400, of which 1,500 to 1,900 train | 219 s | 4.8 s | 15.0 GiB |

With `fedavgm` at 32 samples, a round took 0.41 s for 600 satellites on 4 cores, and 2.4 to 3.2 s
for 3,600 on 8: twice the CPU time per satellite, for a reason that was not found. Thousands of
satellites are therefore better spread over hosts.

Two things that the leader sends grow with the hosts, and were left: the contact rows, 1.8 MB at first
for the Starlink elements, and each round's tensor files.

## Figures of earlier versions

These stood in the manual, and were not measured again. Unless they name a version, they are of 0.3.0 on 8 cores. The first table times three commands.

The table has the median and the slowest of three runs, in seconds, with the images cached and the forecasts not. Each scenario had
its own machine, and their speeds differ by up to a factor of two. The first command on a data source takes about 4 s longer.

| Scenario | `validate` | `plan` | `report` |
|---|---|---|---|
| `ocean` | 1.8, 2.3 | 7.7, 8.0 | 6.5, 6.9 |
| `low_energy` | 3.3, 3.3 | 12.1, 12.6 | 9.5, 10.4 |
| `water_only` | 4.3, 4.5 | 10.4, 10.7 | 9.2, 10.0 |
| `mixed_incomes` | 3.1, 3.2 | 6.7, 6.8 | 5.6, 5.9 |
| `fast` | 1.7, 1.9 | 5.7, 6.0 | 4.5, 5.7 |
| `deep` | 3.5, 3.7 | 7.9, 8.4 | 4.4, 4.8 |
| `sparse` | 2.4, 2.5 | 5.3, 6.0 | 3.6, 3.8 |
| `pairwise` | 4.1, 4.4 | 8.2, 9.0 | 6.7, 6.8 |
| `rings` | 3.4, 3.9 | 8.3, 9.3 | 7.8, 8.4 |

The next table gives the time of one round at equal samples, from alternating runs of `benchmarks/wall_clock.toml`.
Each cell has the median and the range.

| Model | Satellites | Pairs of runs | Round (s) | Version 0.2.0 (s) | Ratio within a pair |
|---|---|---|---|---|---|
| Pretrained ResNet-18, 64-pixel tiles | 60 | 9 | 6.2 (4.6-7.3) | 15.3 (13.2-17.8) | 2.6 (2.15-2.87) |
| `conv_net` | 600 | 3 | 1.29 (1.27-1.31) | 2.30 (2.13-2.48) | 1.8 (1.65-1.89) |

On 600 satellites with 500 tiles each, that ResNet reaches 0.95 in 10.5 minutes, with 18.0 GiB of memory and 5.3 GiB of disk
(`benchmarks/resnet_fleet.toml`, one run). `conv_net` peaks at 4.3 GiB.

| Component | Time | Script in `benchmarks/` |
|---|---|---|
| An SGD step of `patch_cnn` at batch 32, Haswell kernel | 449 to 488 µs, 69% of the roofline | `sgd_step.py` |
| Computing the references of 12 million tiles (96 MB) | 0.7 s of CPU time | `provisioning.py` |
| Appending 0.3 MB to the commit log | 4 ms on SQLite, 13 ms on etcd | `commit_log.py` |

The first and the last were measured with version 0.2.0.
