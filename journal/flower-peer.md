# A fair Flower reference

## Problem
Wall-clock time is compared with Flower's simulation engine. A badly configured peer would be a
faked gain, so `benchmarks/flower_peer.py` settles each choice in Flower's favour.

| Choice | Reason |
|---|---|
| Our trainer, sampler and class counts; `FedAvgM` with our server momentum | The same arithmetic. |
| One Ray worker per core, one BLAS thread each | The default is one worker per two cores. |
| The model as one array | Flower serializes and averages each array separately. |
| Tiles from one shared memory-mapped pool; trainer cached per worker | No loading per message. |
| No client-side evaluation, no log output | We do neither. |
| It fails unless every client replied in every round | Flower continues without failed clients. |

## What went wrong
The first trial, 12 clients on 4 cores, finished its first round after 42 s and a repeat after 30 s.
I suspected a network timeout in the loopback-only namespace. Ray's logs showed no wait, only slow
process starts: the environment had no bytecode, because `uv` does not compile it and
`PYTHONDONTWRITEBYTECODE` was set. After `python -m compileall`, the server was ready after 1.8 s
instead of 7.8 s, and 600 clients finished their first empty round after 15 s. Compile both
environments before timing them.

## First measurements
Flower 1.42.0, Ray 2.55.1, 600 clients, 4 cores of a busy machine, Haswell kernel, one run each.
They show that the script works, and are not the published comparison.

| Work | Round | Whole command |
|---|---|---|
| Flower, no training, 4 rounds | 3.6 s | 29 s |
| Flower, 2,048 samples, 3 rounds | 10.7 s | 48 s |
| The same steps in a process pool (`bare_sgd.py`) | 5.5 s | 16 s |

At 2,048 samples on 4 cores, a Flower round took only 1.95 times the bare steps. So a system with no
overhead at all would be about twice as fast there, apart from start-up. A larger ratio needs more
cores or fewer samples, since Flower's cost per message stays while the training time falls.

Two runs with the same seed ended at accuracies of 0.618 and 0.598.

## Version 0.3.0
`lab.toml` on seed 0 has 12 rounds of 600 updates. Flower ran as many rounds, with 16 samples a client. The two
alternated on an idle AMD EPYC virtual machine, at commit `2a7c91f`. These are the seconds of the whole command.

| Cores | Ours | Flower 1.42 | Ratio of the medians | Median round: ours, Flower |
|---|---|---|---|---|
| 8 | 13.8, 14.5, 12.8 | 55.2, 50.0, 48.4 | 3.6x | 0.76, 3.6 |
| 32 | 5.7, 6.3, 5.8 | 45.1, 48.6, 45.7 | 7.9x | 0.25, 3.0 |

The goal of 8x is missed on both. The ratio depends mostly on the cores: of 8, Flower keeps fewer than three busy and
we keep six busy. There it uses only 1.5 times our processor time. Version 0.2.0 also took 5.7 s on 32 cores; its
ratio of 8.7x came from a measurement in which Flower took 53 s. Flower's plain FedAvgM ends at an accuracy of
0.40, and our run above 0.80. `orbit.toml` was not compared.
