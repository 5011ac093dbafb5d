# Tensors on the sockets, and large models

## Problem
The scheduler times hops as cut-through, but a tensor was one message that a relay received whole.
Without faults both give the same model. With faults they do not: a parent that waits for a child's
whole sum can leave out a child that dies, even though in mission time it has long since forwarded
chunks with that child's terms. That would have been cut-through's speed without its risk. Memory was
the second problem: nothing limited how many satellites held a gradient at once.

## Streams
| Option | Verdict |
|---|---|
| One message for each of the 1,024 nominal chunks | 1.2 million messages a round at 600 satellites. Not built. |
| One message a hop | Hides the failure above. |
| **Messages of at least 256 KiB, at most 32, and an empty one at the start of each sum** | A small model needs one more message a hop, and fails in the same way as a large one. |

Two rules keep the outcome independent of wall-clock races. A child whose hop ends before its parent's
starts is awaited in full, so it can always be left out. And a parent whose sum broke before it could
send anything still sends the start marker, because in mission time it had started.

The simulator found two mistakes once it ran striped jobs. A stripe is charged its exact share but cut
at whole bytes, and one real byte is 3 kB nominal for a small model, so the checker reported an
undercharge. And a failed stripe uplink marked its ground station as an unreachable satellite.

## Client state
SCAFFOLD as published needs each satellite to know whether its update was committed, since the server
accumulates differences of variates. Here the server averages the variates themselves, so a variate
from an uncommitted update is simply a recent estimate, and plans need no feedback. What remains is
repetition: a state is stored under its base version and read only by later versions.

## Memory
Peak summed PSS with `examples/lab.toml`, EuroSAT, 2,000 tiles a satellite and `auto`, sampled every
second on a loaded 32-core machine. Each figure is one run.

A ResNet-18 with 11.2 million parameters on 60 satellites, up to a horizon of 4.5 s:

| Variant | GiB |
|---|---|
| Everything on | 4.4 |
| No limit on concurrent trainers, and no `malloc_trim` | 7.9 |
| No `malloc_trim` after training | 6.1 |
| Each tensor in one message | 5.4 |

Over 10 rounds it peaked at 5.5 GiB. The same network at 1.1 million parameters on 600 satellites took
12.6 GiB after 4 rounds, which looked safe, and 14.9 GiB up to a horizon of 30 s. The growth was oneDNN's
kernel cache, which gains entries with every new batch size. Private memory of one forked trainer
with batches of 8 to 39:

| Cache capacity | MiB after 1, 4, 20 and 40 rounds | CPU ms a round |
|---|---|---|
| 1,024, the default | 8, 15, 37, 52 | 67 |
| **128** | 8, 11, 12, 12 | 68 |
| 0 | 6, 6, 7, 7 | 79 |
| oneDNN off | 15, 16, 16, 16 | 83 |

With 128, the run up to 30 s peaked at 10.5 GiB.

The limit and the trim first applied only above 131,072 parameters, on the guess that memory follows
the parameters. `conv_net` has 70,618, and its activations left 25 MiB in each trainer's heap instead of
12: a whole run at 600 satellites took 23 GB. With both on for every PyTorch model, 35 rounds peaked at
7.4 GiB. The trim costs that model 13 ms of page faults on top of 19 ms a round.

## Plans on slow uplinks
An estimate from four hops a satellite, spread over 16 uplinks, had put plans at 1% of a round. With
stripes and transfers they were 3 to 6.6 Mbit at 600 satellites, with 4.5 to 15 Mbit reserved, and the last
one arrived after 17 to 60 s at 250 kbit/s. Narrow integers save 76 bytes a satellite with 10 classes,
and 8 for each owned range. Most of the rest is hop rows of 38 bytes, sent to both ends. Their times
cannot become float32: over a 60 s round that errs by more than the checker's microsecond.

## CPU time a round
600 satellites, `patch_cnn` with K-FAC and no transfers, all in one process without sockets:

| Part | CPU ms |
|---|---|
| A satellite's update: decoding, gradient, factors and packing | 1.76 |
| Its sampling, reading and sending after training | 0.39 |
| Its plan, debit, forwarding and addition of sums | 0.77 |
| The leader's evaluation | 16 |
| Its optimizer step | 4 |
| Its sums, files, commit and plan messages | 12 |
| Planning, which overlaps the previous round | 48 |

Syncing the three tensor files takes another 3.5 ms. On 32 cores that bounds a round at about
55 ms for the satellites plus 36 ms for the leader.
