# The large fleet to its end

`benchmarks/large_fleet.toml` had never finished, and [its rounds took 18 to 69 s](ten-thousand-satellites.md#15000-satellites-on-eight-machines).
The limits are that it finishes on 64 cores with its faults, passes `check`, and has a round every 8 s. A round of `water_only` on three
machines of 8 cores must take 1.5 times less than at 1e7ce313.

The questions, written before the runs on several machines:

1. Why does the round itself take 12 s with 30% of the cores in use? 15,000 processes need 180 GiB, so only eight machines can show that.
2. What breaks after the eighth epoch, at the power loss of a host, and at the job's end?
3. With the changes, how long are the rounds of both jobs?

**The large job finishes, but misses the limit: a round takes 10.9 s on average and 22 s at worst.** `check` is `incomplete` if the power loss cuts the
history of a round. **`water_only` holds its limit, with 1.8 times less.**

All figures are from virtual machines of 8 cores with tunnelled traffic and round trips of 2 ms. They differ in speed by up to a factor of two, and their
hosts took away up to 55% of a machine's time ("stolen" below). Only the series of `water_only` and of the planner alternate old and new code. The other rows
are single runs, and show no difference below about 1.5 s.

## The runs of the large fleet

Eight machines ran `launch benchmarks/large_fleet.toml` with two standby coordinators and the 300 faults of `scale_faults.py 100`. Three had an etcd member.
A power loss struck host 5 for 10 s, and that host needed about 25 s more to rejoin. The times are between the rounds of the progress lines, or between
the plans in a traced run. The first 33 s of mission time pass while the model is uplinked, so the job has about 19 rounds.

| Run | Code | Traced | Power loss | Most stolen | Mean, s | Worst, s | `check` |
|---|---|---|---|---|---|---|---|
| 1 | c596d0f1, before this work | Yes | Yes | 55%, on host 0 | About 35; stopped in round 11 | 63 | |
| 2 | The same, with another machine as host 0 | Yes | Yes | 3% | 15.8 | 50 | Passed |
| 3 | [Batches of hops](hop-batches.md), and changes 1 to 7 | Yes | No | 3% | 10.4 | 18 | Not run |
| 4 | That, with staged events under faults | Yes | No | Not read | 10.4 | 19 | Not run |
| 5 | Run 3's, and changes 8 and 9 | No | No | Not read | 9.2 | 16 | Not run |
| 6 | Nearly 1a67712d, with staged events and copies under faults | Yes | No | 10% | 9.4 | 16 | Not run |
| 7 | Nearly 5a67ac2e, with change 10; bundles can take several routes | No | No | 18% | 11.1 | 24 | Not run |
| 8 | That, with copies under faults | No | No | 21% | 10.1 | 17 | Not run |
| **9** | **a259dae4** | No | Yes | 38% | **10.9** | **22** | **Incomplete** |
| 10 | a259dae4, with another machine as host 6 | Yes | Yes | 27% | 11.4 | 27 | Passed |

Runs 3 to 8 gave the same model. Run 9 took 293 s, of which 55 s passed until the end of the first round. The ground committed 13 rounds.
Nothing broke, and the code before this work finished too: run 2 took 405 s, and its `check` 24 s.

In run 9, ten checks of `unreported-knowledge` lacked evidence. The history is synced every 0.25 s, and the power loss cut its end.

## Where the time goes

The least time of an epoch is about 4.5 s: 0.9 s for the satellites' 56 s of CPU time on 64 cores, 2.5 s for the median plan, and 1 s for the leader's handlers.
A plan cannot overlap its preceding round, because that round's faults change it. The hops can run beside the plan.

| Seconds an epoch, as the mean of 18 | Run 2 | Run 3 | Run 10 |
|---|---|---|---|
| The round | 4.8 | 4.5 | 5.3 |
| Waiting for the plan | 2.9 | 0.7 | 1.1 |
| Parcel hops | 3.9 | 3.0 | 3.1 |
| Fault boundaries (their number) | 1.0 (22) | 0.9 (10) | 0.6 (11) |
| Polls | 1.6 | 0.2 | 0.3 |
| The leader's handlers, routing and appends | 1.6 | 1.1 | 1.0 |
| Sum | 15.8 | 10.4 | 11.4 |

| Phase of a round, s | Run 2: 50% | 90% | Last | Run 10: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Broadcast | 1.0 | 2.7 | 4.0 | 1.1 | 2.9 | 4.5 |
| Training | 0.8 | 1.8 | 3.5 | 1.1 | 2.8 | 4.1 |
| Reduction | 1.5 | 3.6 | 4.6 | 1.5 | 3.9 | 5.2 |

| Single requests on host 0, ms | Run 2: median | Slowest 1% | Run 10: median | Slowest 1% |
|---|---|---|---|---|
| A plan's handler | 23 | 494 | 22 | 560 |
| An append to etcd | 9 | 93 | 14 | 145 |
| A fault boundary | 27 | 239 | 46 | 298 |
| Storing a version or a report on a majority | 418 | 902 | 35 | 321 |

Until 90% had reported in run 10, the satellites computed for 0.2% of their time, were on disk for 0.4%, and waited 0.7% for a core, 31% for the plan and 15% for their
children. For 53% they had finished. 21% of the cores were in use, and 4% in the tail. About 4,000 to 7,000 satellites get a plan.
The last ones are deep in the tree, and send tiles. Rounds without moves take 1.5 to 3 s, and those with 10,000 to 22,000 transfers take 2 to 10 s.
One round took 20 s, probably because the satellites of the restarted host had their first plan.

**The answer to the first question** has two parts. The round waits for its slowest machine: with 55% stolen from host 0, rounds took 7 to 15 s, and the same rounds took 1.4 to 10 s without that.
And the satellites of a host queue for the inode locks of two files. In 35 s of kernel stacks on one host, 11,180 samples waited to append to the history, 1,495 to write
a gauge, and about 1,200 for a sync. A holder of the lock waits for the file system's journal, and each later holder must first get a core.

## The changes

None changes a result.

| | Change | Gain by itself |
|---|---|---|
| 1 | The leader sends its true next snapshot after its commit, unless it had predicted it. The service plans during the hops. | The wait for the plan fell from 2.9 to 0.7 s an epoch, together with change 2. |
| 2 | The planner remembers the paths that are full, and skips the empty segments of a demand. | Six recorded snapshots, old and new side by side: 18.6, 19.2, 18.1 s against 16.7, 17.2, 16.0 s of CPU time, with equal schedules |
| 3 | Consecutive boundaries that only stop satellites without an event are merged. | 22 to 10 boundaries an epoch. Their time fell only from 1.0 to 0.9 s, because the exits of change 8 were most of it. |
| 4 | A host keeps one tensor worker instead of forking one for each request. Files of up to 4 MiB travel in the request, on a connection that stays open. | The median store took 418 ms, and then 65 ms. |
| 5 | The launchers relay the polls of satellites to which the coordinator has no connection. It also keeps 256 idle connections instead of 16. | Polling a restarted host took 22.7 s, and then at most 2.2 s. A new coordinator's poll takes the same path, and was not timed. |
| 6 | A host sends only about 500 keepalives a second on its port probes. | By count, 13 times fewer packets. Not timed. A new filter is found about 24 s later in this fleet, and as before with up to 1,500 remote satellites. |
| 7 | The states of a process's threads are read without psutil. | 1.5 to 0.17 ms for 21 threads. A launcher's median tick took 10.8 ms, and then 7.8 ms. |
| 8 | A boundary does not await the exit of an idle satellite, which took up to 0.3 s. Its restart does. | With change 9, the boundaries took 0.44 instead of 0.92 s an epoch (runs 6 and 3). |
| 9 | A quiet host sends at most 1,200 pings a second. | The slowest 1% of its ticks took 42 instead of 73 ms. With 1,875 satellites, a hung one is pinged 1.1 s later. |
| 10 | A large frame between hosts grows its connection's receive buffer. | The first 3 MB of ten new connections took 31 to 122 ms, and then 22 to 36 ms. The tunnels' segments of 60 kB probably enlarge this gain. |

The tests are `tests/protocol/orbit/test_work_between_epochs.py` (1 and 3), `test_tensor_service.py` (4), `test_resume_polls_the_satellites_of_other_hosts` (5),
`test_killed_satellites.py` (8), and the last tests of `test_path_faults.py`, `test_watchdog.py` and `test_connection.py`.

## Tried without a clear gain

| Idea | Result |
|---|---|
| [Stage the events](group-commit.md) also under scheduled faults | No gain (run 4). Such a job syncs each account in its journal, and that sync commits the stage. |
| Also keep the copies of accounts and client states unless a fault damages a disk | The round took 4.3 instead of 4.5 s (run 6), and an epoch 1 s less in runs 7 and 8. Both are within the noise, so it was not kept. It is the next thing to measure. |
| One self-signed certificate instead of a chain of two | A handshake needs 3 to 5 ms of CPU time on each side with OpenSSL 3.0, in both forms. |
| Another congestion control, a shorter retransmission timeout, or `TCP_QUICKACK` | The guesses for stalls of 240 ms in large frames. None removed the delay of a connection's first large frame. Those stalls were never reproduced in full outside the job. |

## `water_only` on three machines

`launch examples/orbit.toml --variant water_only --seed 312` alternated on the same three machines. Every run passed `check`. One machine had 11% stolen, and 22% during the first run.
The gain includes all other work between the two commits, above all the [batches of hops](hop-batches.md) and the [group commit](group-commit.md).

| Commit | Rounds | A round, s | The job, s |
|---|---|---|---|
| 1e7ce313 | 83 | 1.85, 1.16, 1.23 | 190, 112, 124 |
| a259dae4 | 75 | 0.69, 0.60, 0.68 | 71, 63, 67 |

The medians differ by **1.8x**, and the fastest old run and the slowest new one by 1.7x. The goal of 2.5x is missed.

## What stands in the way

- **The rounds with moves.** Their critical path is blocked for 1.2 s, and waits 2.2 s between handlers. One history file for each group of satellites would remove the larger lock,
  but the fault scanner and `check` rely on the order of one file.
- **The hops,** with 3 s an epoch, and over 8 s while a host is out. A report has several MB, and each fault boundary ends a batch. The planning thread shares the interpreter lock with them.
- **The reviews.** Every third to fifth plan compares strategies, and takes 4 to 9 s. Its profile is flat: the largest function has 7%. A repaired plan would change the results, and was not built.
- **The end of a crash or pause** still needs a boundary on all hosts, a fork and a poll. Late epochs have up to 21 polls.
- **`check` after a power loss** could always pass only if a host synced its history before each message that leaves it. That was not tried.

The silence of healthy satellites while a host is out was seen here too: 2,731 were silent after the loss of 1,875. It was not traced.
