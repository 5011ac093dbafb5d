# A check that streams its evidence

`check` held every message, training and debit of a run in memory: about 3 kB per satellite and round. The limit is 2 GiB for
15,000 satellites with 62 classes, and for 5,000 rounds. It had to stay as strict and as fast.

## Design

The history's workers and the replay of the log write their tables to spools (`base/spool.py`), which move to temporary
files beyond 128 MiB. The rules then read them in two orders:

| Order | Rules | Module |
|---|---|---|
| Windows of consecutive epochs | Those that compare messages and trainings with a plan | `checker/history/windows.py` |
| One satellite at a time | Batteries, processors and stores | The workers of the last phase |

A new rule should fit one of these orders. State that it keeps for a whole run must not have a row per satellite and round.

A single pass in the order of time would need no files. But the events of one epoch are spread over the hosts' histories, and a
satellite's battery needs all its debits, including those of late bundles. A pass would also run on one core.

## Strictness

The old and the new checker ran on the same inputs, the new one with windows of one epoch and every table in a file.
All 480 logged comparisons, from the checker's tests, the simulator and mutated records, gave the same violations.
The checker's tests now use windows of 500 rows, so that their violations span several windows.

One rule became stricter: a span that names a transfer row which does not exist is now a violation.

## Measurements

The machine's load average was 80 to 150, so only the CPU times are comparable. Memory is the peak summed PSS (`benchmarks/peak_memory.py`).

| Job | Command | Code | Workers | CPU (s) | Memory (MiB) |
|---|---|---|---|---|---|
| 24 satellites, 5,000 rounds | `check` | e44cc8d | 3 | 19 | 889 |
| | `check` | 5b47169 | 3 | 17 | 845 |
| | `report` | 5b47169 | 3 | 57 | 1,014 |
| 15,000 satellites, 62 classes, 22 rounds | `check` | 5b47169 | | 73 | 1,596 |
| | `check`, with the ranges encoded | 7da8778 | | | 1,191 |
| | The summary, by `resume --finish` | 5b47169 | | 46 | 855 (RSS) |
| | `report` | 5b47169 | | | 2,915 |
| | `report`, with its analyses in turn | 7da8778 | 3 | 145 | 1,425 |

The large job ran on the in-process engine, with `floor:1` and 2% outages. It moved 83,753 tiles and has 847,000 events. It passed
`check` when it was interrupted, in 1,162 MiB with 32 workers and 608 MiB with one. The last runs used a later rule for suspects than the job did, and reported that difference.

The first job gains little memory. It has only 120,000 satellite-rounds, and the spools keep their first 128 MiB in memory.
The two runs of `report` on the large job may have had different numbers of workers, so the gain of that change by itself is uncertain.
On eight machines, [another job of that size](ten-thousand-satellites.md#15000-satellites-on-eight-machines) was checked in 1.3 GiB.

## What remains

- At 15,000 satellites the peak is no longer the events, but the 464,000 ranges of tile ids. They grow with the satellites times the classes, and with the transfers.
- No job with both many satellites and thousands of rounds was measured. The old checker was not measured on the large job.
- The old and the new checker were not timed against each other on the reference run, or on an idle machine.
