# Which rules of the round scheduler earn their lines

## Problem
`planning/` had grown to 7,927 lines, and the scheduler with the planner's top level was 3,342 of them. Several of its
rules had been added for trainers that are no longer the default. Ten could be deleted without failing the scheduler tests.

## Method
Each rule was patched out by itself, and the planner rolled forward with the predictor in place of training. A job that
was unfinished after 250 epochs was extrapolated from its progress; such figures have a *. Three sets were used:

| Set | Jobs |
|---|---|
| A, 66 jobs | Eight scenarios of `orbit.toml`, the 40 random scenarios of seed 0 (#0 to #39), and 18 of those with `fedavgm` and `min_participation = 0.8`, eight of them with 256 samples |
| B, 21 jobs | Variants of `lab.toml`, `mixed_incomes` under `none`, and ten random scenarios with `fedavgm` and chosen participants |
| C, 56 jobs | Most of A, after the restructuring |

Ratios are mission time without the rule over that with it. Single jobs are chaotic: #22 takes 595 s or 1,392 s,
depending on whether it finishes a few seconds before a contact closes.

## Kept
| Rule | Set | Geometric mean | Largest effects |
|---|---|---|---|
| Tiles count as distinct if the cohort has turnover | A | 1.155 | `pairwise` 2.5*, #26 2.2, #12 1.7 |
| Bisection for the shortest feasible round | A | 1.029 | 1.14 to 1.26 on four jobs with a required share |
| The search starts at the last duration and is local | C | 1.023 | #1 1.75, `low_energy` 1.43. A full scan also takes 1.3x the CPU time. |
| Drained relays charge first | B | 1.017 | `mixed_incomes` under `none` 1.43*; in A, #37 1.74 |
| Fewer rounds are worth a little time (`ROUND_COUNT_EXPONENT`) | C | 1.014 | #1 1.70 |
| Trainers must cover the classes of the eligible | A | 1.012 | #6 3.1, #12 1.15, but #29 0.65 |
| Longer waits are tried after a feasible round | C | 1.012 | #22 2.35, #1 1.42, but #34 0.53* |
| A long round waits for a solve | A | 1.002 | #6 1.09, two jobs 1.06, one 0.85* |
| Stripes are placed again without unconnected uplinks | A | 1.001 | #35 1.06 |
| Plans are spread over short uplinks | C | 1.000 | #15 1.03. [round-scheduling.md](round-scheduling.md) has its gain with many transfers. |
| A second, tight deadline | A | 1.000 | 1.008 over the first nine jobs, which are mostly `orbit.toml`. In its test, a round of 270 s has 224 s of training without it. |

Two rules gain something other than time. Both were measured on `lab.toml` under `none`:

| Rule | Without | With |
|---|---|---|
| Only the satellites that shorten the job train (256 samples) | 407 Wh, 77.3 s | 207 Wh, 77.3 s |
| A fixed sample count waits up to 20% for stragglers (32 samples) | 31.2 samples, 173 Wh, 24.2 s | 32.0 samples, 157 Wh, 25.4 s |

The check that every satellite can report within a short lookahead changed no job. It stays, because the documented
eligibility depends on it. The rules for faults were not ablated again; their figures are in
[failure-discovery.md](failure-discovery.md) and [deterministic-simulator.md](deterministic-simulator.md).
`tests/planning/scheduling/test_schedule_rules.py` adds a test for each of ten rules, and each test fails when its rule is patched out.

## Deleted
| Rule | Set | Geometric mean | Notes |
|---|---|---|---|
| A drained satellite recharges for a round | A, B | 0.995, 1.006 | It gained 5% to 8% on three `fedavgm` jobs, but cost the default 3% in `mixed_incomes` and 15%* in #21 and #37. |
| The balanced satellites may train alone | A, B | 1.000, 1.002 | The search's `trainer_share` makes the same choice. |
| Satellites are screened for the energy of their hops | A, B | 1.000 | The exact margins remove the same ones. |
| A price for each watt-hour of a transfer | A, B | 1.000 | The budgets alone decide. |
| A test for a connected mesh chooses between the local search and a scan | A | 0.995 | See below. |

Four more went without an ablation of their own: the extrapolated deadline and the energy-bound scan of a fixed sample
count, the moving averages of the round's size, and the estimated link energy of a satellite outside the forest (1.002 in C).

**Wrong guess.** Always searching locally made #1 and #16 slower by 22% to 44%, so I kept the scan for ground-led rounds
that reach under 95% of the fleet. After other changes, deleting that exception gave 0.973, with #16 at 0.80. The
first result was chaos, and the exception is gone.

## Merged
- Rounds, control epochs and amendments had a loop each that repairs energy deficits and control sizes. It is `fit_draft`.
- Stripes to one hub and stripes over several passes are one class: in the second case every satellite is its own hub.
- Rounds, amendments and restorations add probes and transfers with the same two methods of a draft.

The first restructuring, with most of the deletions, gave 1.003 on set A. With real training, the 36 random scenarios that
both versions finished in 40 s of CPU time gave 1.011: #1 0.78, #9 0.91, #29 1.11, #16 1.12, #2 1.17 and #37 1.37. #22 is not
among them: it took 612 s before, and had not finished at 1,549 s after.
