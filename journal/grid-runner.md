# The grid runner and the resource estimate

## Problem
`compare` and `sweep` execute hundreds of runs. A 60-satellite run occupies about 0.9 GB of disk, a
run forks its satellites (unsafe in a notebook, which has threads), and a grid must survive a kill.

## Decisions
- **One fresh interpreter per run.** `multiprocessing` was ruled out without a trial: `spawn`
  re-imports the caller's script, and `fork` copies its threads' locks. `check` first ran in the
  caller; it moved to a worker when the checker began to fork.
- **A run's directory is a hash of its settings and input contents.** Resuming, adding seeds and
  merging shards are then the same operation. Repeating a finished four-run comparison takes 1.5 s.
  run-identity.md says what the hash covers.
- **A checked run is pruned before its result is written**, so a kill cannot leave a finished run
  that holds gigabytes. Four 60-satellite runs keep 1.2 MB in all.

## Simultaneous runs
Four policies on `shards` at 60 satellites with `horizon_s = 300`, pinned to 4 cores, alternating.
Other work shared those cores (load average 450 to 890 on 32), so only the order is informative.

| `--jobs` | Wall-clock time of three repeats (s) |
|---|---|
| 1 | 69.7, 101.2, 77.0 |
| 2 | 54.9, 68.2, 50.4 |
| 4 | 55.2, 65.4, 43.3 |

The default is one run per two cores: it has most of the gain at half the memory and disk.

## Memory estimate
The first guess, 400 MiB plus 5 MiB a satellite, came from the cost of an idle forked process and
was wrong by almost 2x at scale. The constants are now 150 MiB plus 11 MiB a satellite, with terms
for the model's parameters and the images. Peak summed PSS, sampled twice a second:

| Satellites | Measured (MiB) | First guess | Disk, measured | Disk, estimated |
|---|---|---|---|---|
| 16 | 280 | 505 | 70 | 135 |
| 60 | 785 | 780 | 937 | 1,230 |
| 600 | 7,078 | 3,813 | 9,348 | 11,761 |

With the new constants and a later runtime, 16 satellites measured 253 MiB against an estimate of
351, and 60 satellites (23 rounds) 660 against 890. The 600-satellite run was not repeated.

## Estimates from the forecast
Fixed shares of moved tiles and 200 stored models put the disk estimate at 1.4 to 10 times the peak, and
the memory estimate of `conv_net` at 0.47 times. Disk now follows the forecast's rounds and moves. For a
PyTorch model, memory is measured on one update in a forked process. `run` forecasts first only if a
generous bound does not fit, so it normally starts no later.

`benchmarks/resource_estimates.py`, one run each on a loaded machine. Peaks are in MiB.

| Satellites, model, other settings | Memory | Estimate over peak | Disk | Estimate over peak |
|---|---|---|---|---|
| 16, `patch_cnn` | 202 | 1.43 | 52 | 1.29 |
| 16, `patch_cnn`, fedavgm, `full` | 264 | 1.10 | 93 | 1.31 |
| 60, `patch_cnn` | 541 | 1.31 | 895 | 1.11 |
| 60, `patch_cnn`, `full` | 639 | 1.11 | 1,413 | 1.22 |
| 60 with 2,000 tiles, `patch_cnn`, soap | 547 | 1.29 | 108 | 1.16 |
| 600 with 2,000 tiles, `patch_cnn` | 4,018 | 1.38 | 911 | 1.12 |
| 60 with 2,000 tiles, `conv_net` | 1,187 | 1.46 | 137 | 1.04 |
| 16, `conv_net_bn` | 523 | 1.39 | 67 | 1.25 |
| 16, 1.8 million parameters | 892 | 2.10 | 307 | 1.11 |
| 16, 1.8 million parameters, fedavgm | 819 | 1.82 | 147 | 2.13 |

The constants were fitted to these runs. A first form took the optimizer state as a multiple of the
update and was 0.72 times the peak with soap, whose factors never cross a link. For the large model the
memory estimate assumes that all satellites are at their peak at once, with the largest candidate
algorithm. Disk can still be underestimated if a run takes far more rounds than forecast; it then stops
with exit 2 or 3 and can be resumed.
