# An admitted job needed up to five times its estimated memory

## Symptom
The independent test of the limits found it, in two forms. With 64-pixel tiles at their real size, policy `full` on 16 satellites peaked at 2,237 MiB
of anonymous memory against an estimate of 899, and `downlink` on three satellites at 2,149 against 437. With 600 satellites and the default tiles, `full` used 13,803 MiB against 5,851.

## Cause
Nothing bounded the tiles in memory, and the estimate had no term for them.

- A sender's window was 32 MiB on each link, which every link of a fleet can fill at once.
- A relay that [waits for its next hop](large-transfer-dropped.md) must keep reading, and kept all that it read.
- A satellite kept every chunk that arrived before its plan.
- The in-process engine queued all chunks of an epoch.
- A satellite read each range of tiles that it had to verify in one piece.
- The ground kept every tile that it owned, each as an array of its own.

## Options
| Option | Verdict |
|---|---|
| Only add the terms to the estimate | It would refuse jobs that have no reason to need that memory. |
| A relay stops reading while its next hop is full | A ring of relays deadlocks, and so do two streams that share a connection. |
| Credits from the target to the source | The tightest bound, without a second write. But every fault of every relay must then release the source, and the simpler wait has already hung twice. |
| The excess waits in a temporary file | Chosen. It adds no wait and changes no order, so the engines agree as before. |
| The ground reads its samples from `tensors/` | No second copy on the disk. But the copy in memory was what replaced a damaged file on one host without an archive, so tiles would be less durable. |
| The ground's own copy goes to a temporary file | Chosen. |

The others were rejected by reasoning, and not built.

## Fix
`SpillBuffer` holds blocks in memory up to a limit, and the others in a file without a name in the run directory. It frees a block's part of the file with the block.
A tile in transit is thus either there or in its target's store, and the peak of the disk does not grow. If the disk refuses a block, it stays in memory. A block that
the disk damages raises an error, and is never used.

| Holder | Bound |
|---|---|
| A satellite's unsent tiles | 1 MiB a link. Models keep their window of 32 MiB. |
| What a satellite has read and cannot handle yet | 2 MiB. A connection is read for 512 KiB at a time, so that a satellite that does not wait seldom writes a file. |
| The in-process engine's queue | 32 MiB |
| A verification | 1 MiB |
| The ground's tiles | 32 MiB |

Two things remain unbounded, because the stored format makes each one record. The estimate takes both from the forecast's schedules (`tile_load.py`).

- The tiles that one commit hands off to the ground are one file, and encoding it takes three times its size.
- The tiles that a relay forwards in a later epoch are one record of its journal. A downlink of 625,000 tiles from 60 satellites wrote 220 MiB of these.
  The first model counted that record in every epoch, and was 52% too high for the disk of the second job. A relay writes it only when more has arrived.

The measurements showed further errors, which are fixed too:

- Each of several hosts was charged only its share of the images, the model versions and the ground's tiles. Each needs them all.
- Standby coordinators (about 6 MiB each) and SQLite's write-ahead log (8 MiB) were omitted. The built-in job exceeded its disk estimate by a fifth.
- The planners of the in-process engine were counted with 100 MiB for any fleet. The job with captures below needed 1.31 times its estimate.
- All captures counted, even those after the horizon, and each with a disk block of its own. That job's disk estimate was 17 times its peak.
- FedBuff counted a plan for each satellite in each step, which gave three times the peak.

The test of the limits also saw a forecast of 3 million downlinked tiles for a job with a fixed duration that had 4 million after a quarter of it. The roll-out stopped at a predicted target,
which f652b686 had already corrected: that forecast is now all 12 million tiles. But beyond its 600 epochs, the roll-out continued the mean rate, although the ground requests two minutes of samples at the start.
It now stops at what the planner would request.

## Measurements
Each row is one run on two cores of a busy machine, with `benchmarks/resource_estimates.py` or its functions. The estimates are those of ff56d026, and the ratios are the peak over the estimate.
The disk includes the temporary files. The last column says which estimate was changed after that run had been seen, so the rows without an entry are the independent ones.
They use EuroSAT and seed 401, except that the largest has the example's seed.

| Job | Engine | Memory and its estimate (MiB) | Ratio | Disk and its estimate (MiB) | Ratio | Fitted |
|---|---|---|---|---|---|---|
| The first job above | Processes | 791, 1,013 | 0.78 | 1,997, 2,487 | 0.80 | Both |
| The second job above | Processes | 902, 831 | 1.09 | 3,585, 3,938 | 0.91 | Both |
| `downlink` of 625,000 tiles from 60 satellites | Processes | 1,789, 2,443 | 0.73 | 1,184, 1,267 | 0.93 | Both |
| The built-in job | Processes | 374, 318 | 1.18 | 35, 36 | 0.97 | Disk |
| The job of 600 satellites above: 10.1 million moves | Processes | 9,311, 8,540 | 1.09 | 7,768, 9,397 | 0.83 |  |
| `full`, 60 satellites, 328,000 moves of 32 pixels | Processes | 1,348, 1,219 | 1.11 | 1,104, 1,346 | 0.82 |  |
| The same | In-process | 353, 470 | 0.75 | 1,105, 1,346 | 0.82 |  |
| `downlink`, 60 satellites, 158,000 tiles of 32 pixels, with 2 standbys on real processes | Processes | 1,662, 2,187 | 0.76 | 1,121, 1,249 | 0.90 |  |
| The same | In-process | 1,161, 1,375 | 0.84 | 1,121, 1,249 | 0.90 |  |
| `conv_net` and `full`, 24 satellites, 115,000 moves | Processes | 966, 1,033 | 0.94 | 478, 576 | 0.83 |  |
| 24 satellites and 8 standby coordinators | Processes | 455, 487 | 0.93 | 49, 48 | 1.02 | Both |
| `examples/study.toml` with `full`, for 4 hours of captures | Processes | 2,637, 2,544 | 1.04 | 103, 239 | 0.43 | Disk |
| The same | In-process | 452, 423 | 1.07 | 103, 239 | 0.43 | Both |
| Its variant `fedbuff` | Processes | 2,310, 2,786 | 0.83 | 142, 152 | 0.93 | Disk |
| The same | In-process | 293, 431 | 0.68 | 142, 152 | 0.93 | Disk |
| Its variant `async`, for 2 hours | In-process | 287, 445 | 0.64 | 166, 149 | 1.11 | Memory |

No peak exceeds its estimate by more than 18%. Some estimates are still well above their peaks: the disk of the job with captures by 130%, and the memory of FedBuff in-process by about 55%.
The first four rows and the first with 60 satellites and `full` were sampled before the benchmark also read each process's high-water mark, so they can miss a short peak, such as the ground's third copy of a file.
Both engines moved the same tiles in the same number of rounds. Jobs with faults, and jobs on several hosts, were not measured.

## Cost
A job that trains on the ground needs twice the size of its tiles on the disk. Each new leader writes that copy, where it filled its memory before. No sync was added, and the stored format is the same.

These are smaller forms of both jobs, before and after the bounds (9f616c67), in alternating runs. Each job gave the same model in all six runs. The CPU times differ by less than their noise.

| Job | Peak before (MiB) | After | CPU time before (s) | After |
|---|---|---|---|---|
| 64,000 moves | 1,459; 1,483; 1,505 | 782; 784; 771 | 32.0; 30.0; 27.5 | 31.5; 30.1; 26.4 |
| `downlink` with 15,000 tiles a satellite, for 30 s | 1,504; 1,432; 1,490 | 850; 837; 876 | 37.1; 24.1; 26.7 | 29.4; 25.6; 28.2 |

## Tests
`test_node_holds_few_of_its_tiles_in_memory` in `tests/end_to_end/runs/test_large_transfers.py` blocks the target of a relay. With the limits lifted, the relay, the in-process
engine and the ground hold 41 to 88 MiB, against the 10 that it allows. The other tests of that file now run with temporary files too.
`tests/base/test_spill.py` and `tests/protocol/ground/test_record_table.py` cover the buffer, and `tests/jobs/preview/test_resources.py` and `tests/planning/ground/test_downlink_policy.py` the estimates.
