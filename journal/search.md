# One search instead of a job model and its special cases

It replaces the decisions that [joint-plan.md](joint-plan.md) and [one-station.md](one-station.md) describe.
"#N" is scenario N of a generator of small, awkward jobs (10 to 150 satellites), on its development seed.
The generator is not in this repository. Unless a figure is
called a forecast, it is one real run. Single runs vary by 20%, and by a whole pass where contacts are rare.

## Problem
The job model saw six samples of ground reach and one measured overhead for each algorithm. The scheduler saw exact contacts for
one round. Eighteen rules patched their disagreements, and five could be removed without failing a test. Of 40 random
scenarios, five missed a target that `kfac` reached, and the 90% interval covered 54%. It could not compare leaders.

## Design
- `timeline.py` labels the components in equal slots. `cohorts.py` keeps the leader's, and cuts the time in which it is not
  empty into eight periods of growing length.
- `CostModel.predict_outcome` is the one cost function. In each period it delivers tiles as far as links, storage and energy
  allow, builds one typical round, scales it to the batteries, and adds its progress. Link time is computed from bits and rates,
  so no algorithm has to be drafted first.
- `Search` is a branch and bound over aggregator and recipe. Ideal data bound each branch. Round size, trainer share and floor
  are found by descent. `none`, `full` and `floor:100` are among the starts, and a fixed policy is the same search with
  one target placement.
- The scheduler still refines the deadline and rotates the participants on the exact contacts.

**It is not quite one search.** Floors alone did not reach the target in `pairwise` and `rings`: the model treats the
satellites that pass within one period as present together. There the leader's path search decides whether tiles
travel with the leader, and the cost model's time is replaced by the path's.

## Each rule by itself
| Rule | Without | With |
|---|---|---|
| A smaller move wins a near tie (`move_tolerance`) | `water_only` forecast: 134,744 tiles, 1,222 s | 32,819 tiles, 1,235 s |
| Floors follow speed, energy and time in the cohort | `mixed_incomes` forecast: 3,655 s | 3,501 s. No change in #15 and #17 |
| No moves are searched below `min_move_gain` | The same plan for `ocean` | It only saves planning time |
| A new search after each fifth of the job | Forecasts of #15 and #17: 1,212 and 191 s | 1,189 and 181 s, with a fifth fewer tiles |
| No progress counts while needed classes stay absent | #22 on the ground: forecast 173 s, run 17,828 s | Forecast 637 s, run 773 s (*) |
| A lease to a small cohort needs a factor of two | #12: 23,448 s | 3,987 s (*), but 24,273 s after a refit, when it chose orbit again |
| A lease in mid-run needs a factor of 1.5 | #11: 7,060 s | 2,802 s (*) |
| The path's time counts for a lease with travelling tiles | `pairwise` chose the ground, forecast 48,794 s | Forecast 6,004 s |
| Local steps need 20%, eight trainers, and the job's start | #8: 220 s | 52 s (*) |
| The scheduler starts from the decided round duration | 16 satellites without links: 14,410, 10,169 and 10,661 s | 5,154, 3,730 and 2,735 s (*) |
| Trainers wait after 60 passes over their tiles | 100 tiles a satellite, no links: not reached by 8,700 s | 1,948 s |
| A cohort in orbit waits instead of training at a tenth of the possible progress | Built-in scenario, `none` and `full`: 0.65 and 0.58 after over 1,100 rounds | The target in 62 and 162 rounds |
| A fixed demand's profitable part may take training energy | `full` moved nothing on low batteries | Predicted 442 s instead of 1,008 s |

(*) These pairs are from commits that also differ in other rules and in the predictor's fit. The trace of each failure led to
the rule, but these gains are not isolated. [search-rules.md](search-rules.md) ablates each remaining rule by itself, including the replacement of an
algorithm during a run.

## What failed
- **Skipping rounds that are four times worse than the decision's.** I kept this from the old planner as the action "wait".
  The trainer now shortens the step of a poor round, so on the ground skipping only lost time. Deleting it in orbit too
  was wrong, as the table above shows.

  | Job | Skipping | Not skipping |
  |---|---|---|
  | 16 satellites without links, three seeds | 5,154, 3,730, 2,735 s | 4,023, 2,502, 2,702 s |
  | #1, #22 and #37 on the ground | 8,210, 773, 24,781 s | 8,172, 773, 20,901 s |
- **Switching freely between algorithms.** After a partition, the correction blamed `shampoo` for rounds with few classes and
  changed to `local_kfac`: 1,240 s instead of about 420 s.
- **Ranking trainers by tiles relative to each class's mean.** It chose the holders of the same classes, and half of a fleet
  predicted 23 times the rounds. Equal satellites now alternate by their dominant class.
- **Reserving a checkpoint's downlink energy on every satellite near a station.** In `mixed_incomes`, relays that checkpoints had
  drained refused their plans: 29 rounds failed, and the run took 5,497 s. A margin of two model hops alone gave 3,594 and
  3,292 s on two seeds. With my reserve as well it took 3,239 and 3,545 s, so that was dropped.
- **A relay factor of 1/sqrt(trainer share).** It made every energy budget look infeasible. The measured factor is 1.2 for an eighth.
- **A built-in scenario with a connected mesh.** `full` serves the rarest class first and then uses only spare energy, so it tied
  with `planned`. In a split mesh, three seeds took 704, 663 and 840 s, against 1,432, 1,381 and 3,505 s for `full` and
  13,105, 4,101 and 4,717 s for `none`.
- **A margin against the lease only.** It put `none` and `full` on the ground in that mesh, which made them three to four times
  slower (14,843 s against 4,600 s; 6,983 s against 1,697 s), and so overstated the gain from moving. The cost model is as optimistic about
  ground-led rounds that outlast a pass: 19,881 s in `pairwise`, where their schedules take 47,980 s. `multi_pass_ratio` corrects that.
  A first value of 2.4 left `none` on the ground there, where real runs missed the target at 140,000 s. It is now 6.

## Results
| Job | Result |
|---|---|
| `water_only`, seed 0 | 1,136 s with 66,384 tiles moved; `none` 2,885 s. Before the last refit: 1,373 s and 2,228 s |
| `mixed_incomes`, seeds 0 and 1 | 3,594 and 3,292 s; `none` 8,975 s on seed 1 |
| A flock of 96 satellites, seeds 1 to 3 | 1,055, 1,110, 1,127 s; `full` 734, 1,002, 1,363 s |
| `lab.toml`, its `sparse` and `low_energy`, with 1,000 tiles | 21.2, 27.0 and 26.9 s |
| `lab.toml` at full size, against 21 s before | `shards` 24.8 and 23.1 s; `hot_spot` 24.3 and 26.4 s; `iid` 23.1 s. **Over the 10% allowed** |
| Its other variants | `low_energy` 30.9, 28.8 s; `one_station` 157, 172 s; `slow_uplink` 24 s; `deep` 80 s; `batch_norm` 74 s; `fixed_trainer` 663 s |
| `plan` on 8 cores, against a goal of 15 s | `water_only` 10 s, `sparse` 12 s, `mixed_incomes` and `rings` 17 s, `pairwise` over 26 s |
| The slowest of seven plans at 10,476 satellites, without moves | 1.2 s for `lab.toml`, 2.8 s for `orbit.toml`, after 1.4 s of set-up |

An early version ran the 40 random scenarios against `none`, `full`, `kfac` and both aggregators. It took 1.20 times the best of
those on the same seed, which favours them by about that much. Three took over twice as long (#8, #11, #12), three ran out of
wall-clock time (#6, #22, #27), and the interval covered 26 of 35. The rules marked (*) came from those cases.

A later default took 1.14 times the same alternatives, over 37 scenarios. #4, #10 and #12 took over twice as long, and #6 ran out of
wall-clock time. The interval covered 32 of 37, and the median error was 7%. The rules were developed on these scenarios.

These were measured at commit `aba8964`, before `multi_pass_ratio`:

| Measure | Goal | Result |
|---|---|---|
| 40 new random scenarios, against the alternative that was best on another seed | 1.1x | 1.14x over 37 |
| Those over 2x | One | Three: 3.4x, 4.3x and 6.9x |
| Targets that only an alternative reached | None | Three, undecided at a wall-clock timeout of 170 s |
| Runs inside the 90% interval | 80% | 65 of 74 |
| The flock, six seeds: `planned` over `full` | 1.08x | 1.00x; `none` takes 1.13 times as long as `planned` |

Shortly before, a replan at 600 satellites took at most 0.35 s at p99 in five reference scenarios, and no transfer started over 57 s
after its solve. Delivery took 1.17 and 1.30 times the maximum-flow bound. Beside the default rounds it took **2.68 times**, against a goal of
1.6, and beside `fedavgm`'s 1.61 times.

## What came next
[random-jobs.md](random-jobs.md) has the causes of those losses. It replaces the margins for a lease, `multi_pass_ratio` and the count of
passes, and makes the travelling tiles a candidate of the search.
