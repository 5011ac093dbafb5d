# The in-process engine

## The problem

A sweep runs hundreds of jobs, and each pays for hundreds of processes, their sockets and four syncs per satellite and round.
The tests' `InProcessCluster` gave the same model and mission time in one process, but wrote no run directory.

## Options

| Option | Finding |
|---|---|
| Give `InProcessCluster` a way to save its memory disks. | Rejected on reading it. It holds every tile and event in memory. It also has its own fault injection, which differs from the real one: `corrupt_disk` damages other bytes, and it has no fault checkpoint, no undoing of a rewound epoch's damage and no stale releases. All that would have been written twice. |
| Run its loop on the real run directory, with the real injector. | Chosen. `InProcessLoop` is the loop that the engine and `InProcessCluster` share. `SatelliteNode`, `StoreInjector` and `ContactFile` are the parts that the two engines share. Only `run_host` and `bind_host` branch on the engine. |

The nodes run in one forked child, not in the command's own process. A stop is then a kill at any point, from which `resume`
already recovers. A blocked plug-in can be timed out, and the results are written by a process whose model has not trained.

The engine is stored in `run.json` with the host's options, so `resume` needs no option for it.

## Syncs

One thread would wait for every sync in turn. These were the choices, of which only the last was built:

| Option | Finding |
|---|---|
| Keep all syncs. | The reference run has 192,000. |
| One `syncfs` before each log entry. | It also waits for the tiles that the other runs of a grid are writing. |
| Skip the syncs of the stores, gauges and history until the engine stops. | Chosen. A kill loses nothing, because the page cache has the writes. A power loss could leave the stores behind the log, which would look like disk faults and change the result. So the file `unsynced` holds the boot id meanwhile, and `resume` refuses a directory with another one. The run can always be repeated. |

The commit log, the tensors, the contact plan and the injector's files are synced as with processes.

That choice broke the promise of `resume` after a power loss. The engine now [syncs in batches](bugs/power-loss.md).

## Equality

`tests/end_to_end/runs/test_engines.py` compares all summary keys but the wall-clock ones on varied scenarios. Seven further seeds with random
faults of all kinds, with and without an archive, a leader in orbit and a standby coordinator, gave equal summaries too.

The same file kills the engine in the middle of rounds with scheduled faults, and compares the commits after `resume`. Eight further
jobs with node, disk and random faults or a leader in orbit were each killed ten times. All committed the same entries and passed `check`.

## Cost

The engines ran alternately with `--check`, pinned to two cores of a heavily loaded machine. Times include the start, the forecast
and `check`. Each job gave one model hash and one mission time, and every run passed `check`.

| Job | Engine | CPU seconds | Wall-clock seconds |
|---|---|---|---|
| `tests/support/project/scenario.toml`: 9 satellites, 12 rounds | `in-process` | 5.5, 5.2, 4.9 | 5.3, 6.1, 4.5 |
| | `processes` | 4.6, 4.9, 3.8 | 5.5, 4.9, 3.9 |
| `examples/orbit.toml` on EuroSAT: 600 satellites with 1,000 tiles each, and a horizon of 200 s (14 rounds) | `in-process` | 88.6, 58.8 | 147, 63 |
| | `processes` | 103.4, 107.2 | 119, 70 |

Only the last pair of the large job is a fair comparison: 1.8 times less CPU time. The first in-process run also filled the caches.
Tests shared the cores during the first pair, and a profile during part of the second, so the wall-clock times say little.
The large job has only two pairs, and was not run to its target.

The guess that one process is always cheaper was wrong. With nine satellites it took 0.3 to 1.1 s more CPU time in each pair. The cause was not examined.
After the changes below, seven alternating pairs had medians of 5.7 s in-process (5.3 to 6.0) and 5.8 s with processes (4.7 to 7.3).

## The first profile

This is the engine's process in the large job, sampled on its CPU clock: 43.8 s of user time, 6.3 s of system time, and a peak
of 159 MiB. That is about 6 ms per satellite and round. Shares include callees.

| Function | Percent |
|---|---|
| A satellite's training step (`SatelliteExecutor.train`) | 62 |
| Of that: `compute_update` | 35 |
| Within it: encoding the update, the gradient, and decoding the broadcast | 10, 7, 5 |
| Of that: saving and loading the client state | 7, 4 |
| A satellite's other events (`SatelliteExecutor.handle_event`) | 28 |
| Of that: handling the plan, and within it the energy admission | 13, 6 |
| The coordinator (`Leader.run`) | 4 |

The modules with the most time of their own, including the libraries that they call, are `storage/disk.py` (9.7%), `training/codecs/packing.py` (8.4%),
`training/round.py` (7.6%), `training/codecs/update_codec.py` (7.1%), `protocol/satellite/state_machine.py` (5.8%) and `training/replay.py` (5.3%).

## Making it cheaper

[The training step](local-step.md) came first. The table has the CPU time of the engine's process in 22 rounds of `examples/orbit.toml`.
Both versions ran at the same time on a loaded machine, and gave the same model.

| Change | Before | After |
|---|---|---|
| Train in batches once no message is pending, decode a broadcast once, and keep up to 8 files of a satellite open instead of 2 | 34.4, 36.9, 37.2 s | 25.3, 26.2, 27.0 s |
| Collect garbage after 10,000 allocations instead of 700, and write the history only before a message that follows an unwritten event | 26.0, 27.2, 28.1 s | 25.9, 26.7, 26.9 s |

Reopening files had taken 4.5% of the engine's samples. The collections fell from 0.78 to 0.40 s, which explains nearly all of the second
row. So the history is still written after every step, which is the simpler rule.

| Also tried or examined | Finding |
|---|---|
| A threshold of 100,000 allocations | No collection ran, and the peak memory rose from 240 to 324 MiB. |
| Keeping glibc from trimming its heap | 31,000 page faults instead of 39,000, and no measurable gain. |
| Delivering a message without decoding its frame | Not built. Decoding takes 3%, and satellites would share arrays that real processes copy. |
| Sharing the standbys' repetition of the server's step | Not built. Each standby is meant to compute that state itself. |

The profile is now flat. No function has over 2.5% of the samples to itself. The training step with the addition of sums has 23%.

## Grids

A grid gives an in-process run one core. Its memory estimate has no process for each satellite. These peaks of the summed PSS
include `check`, and set its constants:

| Job | Peak |
|---|---|
| The built-in scenario, 16 satellites | 161 MiB |
| The same with `conv_net` | 713 MiB |
| `examples/orbit.toml`, 22 rounds | 375 MiB |
| The same with 2,000 satellites and synthetic images, 5 rounds | 453 MiB |

## What is left

Outside the engine, a checked cell of the reference job spent 6.5 s on its forecast and 5.3 s on `check`, against 94 s for the engine's 85 rounds.
That was under load, and before the satellite's other work became cheaper. Every cell also starts its own interpreter.
