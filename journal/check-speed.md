# The speed of `check` and `report`

## Problem

`check` and `report` should each take under a quarter of the run. The check decoded the whole
history into objects on one core: 25 s and 1.7 GiB for 598 rounds of 600 satellites, and about as
much for 54 rounds of 6,000. Both histories have 1.3 to 1.4 million events. The time was spread over
decoding, the stores' events, the batteries and the messages, so no local change could divide it by four.

## Inputs

| Name | Run |
|---|---|
| 60 | `lab.toml` with 6 planes of 10 and `max_range_km = 5000`: 71 rounds |
| 600 | `lab.toml`: 51 rounds |
| Long | `lab.toml` with `samples_per_round = 32`: 598 rounds, 359 MB of history |
| 6,000, processes | 60 planes of 100, 200 tiles each, 32 samples. It failed in round 5: one satellite ended with SIGABRT and no message, at its first training step or just before. [The probable cause](wall-clock-time.md#6000-satellites) is gone. For `report`, a `Finish` entry was appended to a copy of its log. |
| 6,000, simulated | The same scenario for 54 rounds, with the production state machines in one process on the simulator's nodes, written out as a run directory |

No finished 6,000-process run was available. Other jobs kept the 32-core machine at a load average of
up to 150, and the same command varied by up to 1.8x, so compare only figures in one row.

## Result

Three alternating executions each, against commit 820872d. Memory is the peak summed PSS of one more execution.

| Command | Input | Cores | Before, s | After, s | Before, GiB | After, GiB |
|---|---|---|---|---|---|---|
| `check` | 60 (four executions) | 8 | 1.6, 1.3, 1.4, 1.4 | 1.5, 1.5, 1.3, 1.4 | 0.08 | 0.06 |
| `check` | 600 | 8 | 5.2, 4.7, 4.3 | 2.7, 2.5, 3.5 | 0.29 | 0.18 |
| `check` | Long | 8 | 25.5, 25.0, 23.9 | 7.4, 6.8, 8.3 | 1.72 | 0.64 |
| `check` | Long, repeated later | 8 | 27.1, 29.0, 29.8 | 6.8, 8.5, 7.7 | | |
| `check` | 6,000, simulated | 4 | 31.6, 32.1, 32.0 | 13.9, 12.8, 11.6 | 1.82 | 0.65 |
| `check` | 6,000, processes | 4 | 6.2, 6.9, 6.5 | 4.6, 4.6, 4.8 | | |
| `report` | 60 | 8 | 4.6, 6.1, 6.4 | 3.9, 4.8, 4.2 | 0.45 | 0.35 |
| `report` | 600 | 8 | 9.0, 8.7, 8.4 | 6.0, 5.7, 6.0 | 0.73 | 0.59 |
| `report` | Long | 8 | 33.9, 32.0, 32.3 | 10.8, 9.9, 9.3 | 2.24 | 1.11 |
| `report` | 6,000, simulated | 8 | 31.4, 32.2, 31.3 | 17.0, 13.5, 16.3 | 2.48 | 1.41 |

The aims for the long run, 6 s and 9 s, were missed. In two series of the same code and its
predecessor, `check` took up to 12 s there. CPU time did not fall: it is 30 to 36 s before and after, so 8
cores cannot go below 4 s. Only the rows for `check` at 60 and the repeated series have the final
`BYTES_PER_WORKER`; in the other large inputs, the core count limits the workers either way.

At 6,000, the forecast of the policy `full` bounds `report`: 9.8 s of CPU time on one core, with a
horizon of 750 s. The pages are 4.0 and 4.8 MB. In headless Chromium they were ready in 0.6 and 0.8 s,
and a slider frame took 62 and 70 ms in the median and at most 103 ms.

## Design

Workers decode blocks of the history into tables of fixed-size rows, and keep each line's offset.
The checks across nodes run on those tables. The checks that need loads and tile ranges concern
one satellite, so a second set of workers reads each satellite's lines again and runs the existing
per-event code on them.

Two alternatives were considered and not built:

- **Loads and ranges as columns too.** It saves the second decoding, but adds them to the resident
  memory, and the rules for `Trained` would exist twice: vectorized, and per event for the messages.
- **Every worker scans the whole history for its satellites.** The scan would not shrink with the core count.

## What each change gains

| Change, alone | Input | Before | After |
|---|---|---|---|
| Tables, and workers per block and per satellite | Long, 8 cores, once | 23.5 s, 1.68 GiB RSS | 9.0 s, 0.48 GiB |
| Consume each event as it is decoded, not from a list per block | Stage 1 of the long run on one core, once | 14.6 s | 7.2 s |
| That, with streamed timelines and the stores verified beside the join | Long, 8 cores | 7.3, 7.7 s | 6.9, 6.6 s |
| For class coverage, read each class's largest planned sample first | `check_contributions` at 6,000, once, on 10 cores before and 1 after | 1.84 s | 0.26 s |
| `struct.pack` rows instead of `np.array` of tuples, and tables joined as bytes | 6,000, 4 cores | 10.8, 11.9 s | 11.4, 11.6 s |
| One store worker per 64 MiB instead of 256 MiB | 60, 8 cores | 1.4, 1.8, 1.6, 1.5 s | 1.5, 1.5, 1.3, 1.4 s |
| Start the report's check and forecasts before importing matplotlib | 600, 8 cores | 7.1, 7.1, 7.2 s | 5.2, 6.0, 5.8 s |

`struct.pack` gained nothing measurable. It stays because it rejects an oversized integer per event,
without a second code path.

## Failures and wrong guesses

- **The first parallel version used 41 s of CPU time against 28 s.** Decoding cost 6.4 to 10 µs an
  event in blocks of 2 MiB and 3.6 to 4.3 µs in blocks of 64 KiB. The step lies between 128 and 256 KiB,
  about where a block's objects outgrow the 1 MiB L2 cache; that cause was not confirmed.
- **`decode_lines` is no faster than a call per line:** 0.56 against 0.61 µs for `Sent`, 3.5 against 3.4 µs for `Trained`.
- **`mmap` does not speed up the stores.** Sixty stores took 0.39 to 0.47 s mapped and 0.33 to 0.43 s
  with `pread` of 256 KiB, of which reading is 0.14 s. Blocks of 1 MiB took 0.49 to 0.56 s.
- **The PDF figures looked unused without `--figures pdf`.** The page embeds them as downloads.
- **The work after the last commit is small, and was left as it is.** `write_results` takes 0.24 s at
  600, 0.5 s for the long run and 0.9 s at 6,000, where about half is `transfers.csv`. Syncing its files
  adds 0.04, 0.37 and 0.1 s. An inventory of 150 stores of 20,000 tiles takes 0.4 to 0.5 s on 4 cores.

## Equal strictness

The old and the new `check_history` ran on 903 inputs with the cap of 50 lifted: the 63 edits of
`test_violations.py`, 40 simulator seeds and 800 random mutations of two recordings, some split across
hosts and files. 717 had violations, of 49 codes, and 181 had unverified checks. Every message and count was
equal. `check --json` is byte for byte the same on the five inputs above, and so is the page on the four finished ones.

Three differences remain:

- Violations are listed in another order, so above the cap another 50 of a code may be listed.
- An integer that does not fit its 64-bit column is now `history-malformed`. In a `Sent` event it used to raise `OverflowError`.
- A file that does not start with `HostStarted` now also has its later invalid lines counted.
