# The memory estimate of a large fleet counted too few satellites with a plan

## Symptom
[Starlink's 10,476 satellites](../ten-thousand-satellites.md#on-one-machine) ran out of memory on 64 GiB, at 64.7 GiB in round 21 of about 45. The estimate was 62.5 GiB.

## Cause
The first guess was that the estimate omitted page tables and the kernel's other memory. It does not. An idle process had 2.05 MiB after the forks, and the kernel 1.44 MiB
for each, which is the 3.5 MiB that the estimate counts.

The error was in the number of satellites that ever get a plan, each of which keeps another 5.5 MiB. The forecast counted those of the epochs that it had scheduled,
and for Starlink it schedules three of fifty. The trainers change in the others too.

## Options
To get the true number without the memory for a run, the planner scheduled every epoch of a forecast, up to 1.4 times the predicted rounds. That is no real run,
but for Starlink it gave 4,382 satellites after 14 rounds, and a real run had 4,489.

| Fleet | Every epoch scheduled | Forecast before | Exponent 0.16 | Exponent 0.1 |
|---|---|---|---|---|
| Starlink | 6,138 | 4,089 | About 6,100 | About 5,250 |
| 80 planes of 50 | 3,753 | About 3,580 | 4,000 | 4,000 |
| 100 planes of 75 | 5,152 | About 4,620 | 6,687 | About 5,800 |

The figures with "about" are computed from the printed steps of each forecast.

- Scheduling every epoch took 39 s more for Starlink, before each large run.
- Counting every satellite as active would refuse fleets that fit.
- Chosen: the count grows with a power of the rounds over the scheduled rounds. Starlink alone gave the exponent 0.16, which was 30% too high for the third fleet.
  0.1 is within 15% for all three, so none of them is an independent test of it.

## Cost
None in time. The 5.5 MiB themselves are [reference counts](../satellite-memory.md#ten-thousand-processes-on-one-machine), and remain. No run of this size was repeated.

## Test
`test_starlink_run_that_exhausted_its_machine_is_refused` in `tests/jobs/preview/test_resources.py`.
