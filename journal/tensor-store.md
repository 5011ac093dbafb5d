# Tensors outside the log

## Problem
A commit held the parameters, the momentum and the int64 sum: 16 bytes a parameter. At 11 million
parameters that is 176 MB a round, and etcd's 8 GiB quota is full after 48 rounds. An entry could not
exceed 256 MiB, so models ended at 16.7 million parameters, and SOAP's state would not have fitted at
11. A new leader read every model ever committed. The fields also fixed the optimizer to momentum.

## Options
Only the last was built; the others were rejected on their arithmetic.

| Option | Verdict |
|---|---|
| Keep tensors in etcd and compact old ones | Bounds the state, but every committed model must survive, and 200 models of 44 MB exceed the quota. |
| The leader pushes files to the other hosts | Needs a second path anyway, for a new leader or an empty host that must fetch. |
| A file server on its own port | Changes the documented port layout of every deployment. |
| **Every launcher serves chunks, and fetches what the leader names** | One function serves replication, catch-up and recovery. |

A forked child of the launcher fetches, verifies and syncs, so a slow disk does not block the
launcher's event loop. A host catches up on older models before it confirms a new one.

## Decisions
- **The model file is the exported one.** `models/` holds hard links. A flat vector in the store would
  have doubled the only part of the disk use that grows.
- **A name starts with its version.** "Delete everything that my commit does not name" lets a deposed
  leader delete its successor's files. Deleting only up to its own version is safe from any leader.
- **A majority, not half.** A leader needs half of the hosts, so only a majority is sure to overlap with
  them. The price is that two hosts no longer survive the loss of one.
- **Two states and one sum stay.** The step is a pure function, so a lost newest state is recomputed and
  compared with its hash. With another BLAS kernel the hash differs, which gives an error and not a
  slightly different run.

## Sizes
`examples/lab.toml` on EuroSAT with `auto`:

| Model | Rounds | One model | `tensors/` | The old log |
|---|---|---|---|---|
| `patch_cnn`, K-FAC | 13 | 55 kB | 1.4 MiB | 2.7 MiB, without K-FAC's factors |
| ResNet-18, SOAP | 10 | 45 MB | 843 MiB, of which 470 are models | 1,700 MiB, without SOAP's state |

## What was overlooked
The first design had host 0 fetch its missing files when the job ends. But host 0 may return after the
others have exited, and must still write the results; the log in etcd used to give it the model. The
last leader now leaves the newest 512 MiB in a second etcd log if host 0 has not confirmed them.

## What it costs
The checker used to recompute the sum's checksum and the server's step in every round. On a real run
it now can only for the newest round, and the step only for the momentum algorithms without
quantization. The simulator and the in-process driver keep every file, so there it still checks all
rounds. Keeping every sum would add about 60% to the disk use of the models.
