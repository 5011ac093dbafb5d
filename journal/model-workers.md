# Large models: one worker per core

## Problem

With pretrained ResNet-18, the leader evaluated and stepped on one core while the others idled. Each satellite decoded
the same broadcast, faulted in its own model buffers, recomputed the checksum keys and kept its own PyTorch state. The
memory estimate of 172 GiB refused 600 satellites.

## Choice

Each host has one stateless worker per core, behind one Unix socket whose backlog is the queue. Satellites send their
tiles, the broadcast and their generator's state. The leader sends ranges of the validation tiles, cut at multiples of
the batch size. If a worker dies, stalls or raises an exception, the caller computes the result itself, so there is no
error protocol and no retry. Two and four cores gave the same `model_sha256`.

Evaluating in threads was rejected, since a user's module need not be thread-safe. Forking for each evaluation would
add unsupervised processes.

## Measurements

The jobs are those of `benchmarks/wall_clock.toml`, led from the ground, on 8 cores of an otherwise idle EPYC virtual
machine. Old (7402c9d) and new alternated, and every run passed `check`. Cells are the median seconds of a run's rounds
after the first.

| Job | Old | New | Ratio of medians |
|---|---|---|---|
| `conv_net`, 600 × 16 samples, first changes | 1.81, 1.46, 1.89 | 1.19, 1.37, 1.07 | 1.5x |
| ResNet-18, 64 pixels, 60 × 26, first changes | 26.7, 24.1, 21.9 | 10.8, 10.0, 9.0 | 2.4x |
| The same, all changes | 21.7, 22.9, 25.8 | 8.0, 8.2, 8.9 | 2.8x |

The first changes are the workers, threads over the server's matrices, codecs in storage order, shared checksum keys
and `channels_last`. The later ones are trimming the heap only when memory is tight, encoding the state during the
evaluation, and two fewer passes over each gradient. They were not timed one by one, except:

- `channels_last` inputs take ResNet-18's gradient from 248 to 203 ms for 26 tiles, but from 54 to 73 ms for two tiles,
  because the weights are reordered. It is used from 16 tiles.
- Reading bit planes without strided writes took the sum of two ResNet updates only from 43 to 38 ms.

In a profile before `channels_last`, gradients took 55% of the workers' time, evaluation 25% and encoding 8%.

## What fell short

The aim was 0.95 with that ResNet on 600 satellites within 15 minutes and 24 GiB. With the defaults, which led from
orbit with `shampoo`, one run was stopped after 14 minutes at round 15. Its version 12 had 0.903. It peaked at 41 GiB,
used 5.8 GiB of disk, and kept all 8 cores busy for about 50 s a round, while its memory was being sampled.

That run was not profiled. Each satellite holds an 11 MB broadcast and a 21 MB update, and copies of both in its socket
queues, and the work per update is paid 600 times for about eight samples each. The next things to try are one mapped
broadcast per host, frames without copies, and training in the order of the reduction, so that updates do not wait.
[They were built later](large-model-rounds.md).

Its estimates are 26 GiB of memory, which is 0.64 of that peak, and 9.7 GiB of disk for the whole run.
For `conv_net` on 600 satellites, the estimates are 1.29 times the peak memory of 4.3 GiB and 1.17 times the disk.
