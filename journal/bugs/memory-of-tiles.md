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

## Cost
A job that trains on the ground needs twice the size of its tiles on the disk. Each new leader writes that copy, where it filled its memory before. No sync was added, and the stored format is the same.

## Tests
`test_node_holds_few_of_its_tiles_in_memory` in `tests/end_to_end/runs/test_large_transfers.py` blocks the target of a relay. With the limits lifted, the relay, the in-process
engine and the ground hold 41 to 88 MiB, against the 10 that it allows. The other tests of that file now run with temporary files too.
`tests/base/test_spill.py` and `tests/protocol/ground/test_record_table.py` cover the buffer, and `tests/jobs/preview/test_resources.py` and `tests/planning/ground/test_downlink_policy.py` the estimates.
