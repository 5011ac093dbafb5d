# The memory of long jobs

`validate` estimated 371 MiB for a job of 24 satellites that is led from orbit. After 1,446 rounds, its summed PSS was 531 MiB.
The estimate ignored the number of rounds. Before adding a term, I looked for what grows. Every figure is from one run, sampled every 10 s.

| What grows | Evidence | Treatment |
|---|---|---|
| Every satellite, from 8.4 to 12 MiB within 200 rounds | Its live C heap grew by only 0.3 MiB, and `malloc_trim` returned 0.6 MiB. That leaves pages of the launcher that the fork copies one by one. | Estimated |
| Relays and the leader, in proportion to their journals | `malloc_trim` returned 3.0 MiB beside a journal of 2.3 MB. The scrub read the whole journal and copied it, and the heap kept that memory. | Fixed: the scrub reads 64 KiB at a time. |
| The coordinator by about 2 kB a round, and each satellite that has led by about 6 MiB | Their unique memory | Estimated |

The scrub's fix alone lowered the job's memory from 531 to 485 MiB, after about 1,440 rounds. The largest satellite fell from 27.3 to 22.5 MiB.

Three guesses were wrong:

- The parcels of old checkpoints. A relay keeps at most five checkpoints.
- Python's free lists, which might scatter objects over inherited pages. A collection before each plan changed nothing.
- The attribute cache of types. Clearing it before each plan saved about 0.4 MiB a satellite at round 200. That may only be a delay, so it was not kept.

## The estimate

Each satellite adds 4.5 MiB × (1 − exp(−rounds / 120)). Each round adds 24 kB, and 600 bytes a satellite. The constants come from
the first job. The second was measured while they were chosen, so it is no independent test. The estimates are those of `validate`, for its own forecast of the rounds.

| Job | Rounds | Measured (MiB) | Estimate (MiB) |
|---|---|---|---|
| 24 satellites, led from orbit | 223; 1,049; 1,432 | 440; 471; 485 | 574 for 2,593 rounds |
| 80 satellites, led from the ground | 2; 239; 429 | 775; 1,045; 1,056 | 1,261 for 600 rounds |

No PyTorch model was measured again. [Compaction](../compaction.md#memory) has jobs of 5,000 rounds, and limits the growth per round to the first 1,000.
