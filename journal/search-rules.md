# Each rule of the search by itself

[search.md](search.md) and [random-jobs.md](random-jobs.md) measured several rules only together with other changes. Here each one is
patched out alone at commit 9965773, and the job is trained in `InProcessCluster` on three training seeds. "3-6" is scenario 6 of the
generator's seed 3. Seed 1 was not used.

Many rules no longer act on the job that motivated them. So I added jobs whose earlier traces show the rule's situation, and jobs among 65
whose first decision changes without the rule. The ratios therefore show what a rule does where it acts, and are not means over random jobs.
Three seeds do not resolve a ratio between about 0.8 and 1.25. Job 0-22 either makes a pass at 650 s or waits 14,000 s, so its ratios are mostly chance.

The ratio is the geometric mean of the mission time without the rule over that with it. "Unchanged" is within 0.1% on all three seeds.
T marks a run that was stopped after 130 CPU seconds. P marks one that ended at a plateau below the target, and H one that ended at the horizon.

## Rules with a gain
| Rule | Unchanged jobs | Changed job | Without (s) | With (s) | Ratio |
|---|---|---|---|---|---|
| Rounds may avoid the mesh (`Action.is_direct`) |  | 2-15 | 125 / 117 / 117 | 35 / 35 / 35 | 3.39 |
|  |  | 2-19 | 402 / 399 / 406 | 27 / 24 / 28 | 15.45 |
|  |  | 4-24 | 149 / 149 / 135 | 20 / 22 / 20 | 7.01 |
| The scheduler starts from the decided round duration |  | 2-22 | 1,720 / 1,936 / 1,720 | 1,801 / 1,928 / 1,908 | 0.95 |
|  |  | 4-36 | 2,561 / 244 / 358 | 642 / 159 / 195 | 2.24 |
|  |  | 5-38 | 57 / 46 / 36 | 47 / 36 / 41 | 1.10 |
| Local steps must save 20% | 0-8 | 0-24 | 74 / 81 / 81 | 60 / 67 / 60 | 1.26 |
| A waiting leader runs one round per quarter of the mission time | 0-27, 3-6 | 0-6 | 2,650 / 2,329 / 4,850 | 2,490 / 3,427 / 4,850 | 0.90 |
|  |  | 2-22 | 1,801 / 1,939 / 1,908 | 1,801 / 1,928 / 1,908 | 1.00 |
|  |  | `split_mesh` under `none` | 86,400 H / 4,244 / 4,849 | 11,331 / 4,003 / 4,674 |  |
| An overdue lease returns | 2-24, 4-3, 5-10, 5-38, 6-37 | 4-36 | 2,290 / 159 / 195 | 642 / 159 / 195 | 1.53 |
| The threshold for a round rises with the unevaluated progress | 2-22, 5-38 | 0-6 | 4,383 / 3,427 / 4,850 | 2,490 / 3,427 / 4,850 | 1.21 |
| All algorithms share the corrected estimate | `split_mesh` under `none` | 0-1 | 7,396 / 7,153 / 5,222 | 6,178 / 6,490 / 7,152 | 0.99 |
|  |  | 5-38 | 42 / 62 / 53 | 47 / 36 / 41 | 1.25 |
| An algorithm can be replaced during a run | 5-38, `split_mesh` under `none` | 0-1 | 7,571 / 6,490 / 7,152 | 6,178 / 6,490 / 7,152 | 1.07 |
| Energy breaks ties |  | 0-33 | 44 / 45 / 67 | 39 / 39 / 67 | 1.09 |

The first three rules gain on every seed of at least one job. The others rest on one or two runs each, and the last three are within the noise.
The decided round duration was removed both as the first start and as the restart; the restart alone is among the rules without a gain.

## Rules with mixed results
| Rule | Unchanged jobs | Changed job | Without (s) | With (s) | Ratio |
|---|---|---|---|---|---|
| A lease must save 20% |  | 0-12 | 5,519 / 4,919 / 5,477 | 5,867 / 4,919 / 5,477 | 0.98 |
|  |  | 0-18 | 687 / 662 / 681 | 685 / 732 / 713 | 0.95 |
|  |  | 0-23 | 1,252 / 1,252 / 1,244 | 1,290 / 1,290 / 1,298 | 0.97 |
|  |  | 0-25 | 5,497 T / 6,540 T / 5,637 T | 1,322 P / 1,380 P / 1,439 P |  |
|  |  | 0-3 | 530 / 493 / 526 | 527 / 523 / 525 | 0.98 |
|  |  | 0-38 | 30 / 32 / 28 | 37 / 34 / 27 | 0.93 |
|  |  | 2-22 | 1,801 / 1,928 / 1,861 | 1,801 / 1,928 / 1,908 | 0.99 |
| The cost is a mean over four job lengths | 2-19 | 0-1 | 7,597 / 5,213 / 7,152 | 6,178 / 6,490 / 7,152 | 1.00 |
|  |  | 0-25 | 5,834 T / 1,380 P / 5,846 T | 1,322 P / 1,380 P / 1,439 P |  |
| A second search uses a longer timeline |  | 0-1 | 6,177 / 5,213 / 4,281 | 6,178 / 6,490 / 7,152 | 0.78 |
|  |  | 0-12 | 5,359 / 4,919 / 5,477 | 5,867 / 4,919 / 5,477 | 0.97 |
|  |  | 0-22 | 14,155 / 14,161 / 6,897 T | 649 / 15,344 / 14,720 |  |
| The cost model counts no progress while needed classes are absent | 0-7 | 0-22 | 3,815 T / 15,675 / 16,020 | 649 / 15,344 / 14,720 |  |
|  |  | 0-22 on the ground | 783 / 14,965 / 615 | 699 / 14,856 / 650 | 1.02 |
| A scheduled round's progress is discounted for absent classes |  | 0-22 | 15,321 / 14,152 / 582 | 649 / 15,344 / 14,720 | 0.95 |
|  |  | 0-22 on the ground | 638 / 14,819 / 621 | 699 / 14,856 / 650 | 0.95 |
|  |  | 0-7 | 655 / 310 / 306 | 743 / 310 / 306 | 0.96 |
|  |  | `split_mesh` under `none` | 7,499 T / 4,168 / 3,940 | 11,331 / 4,003 / 4,674 |  |

The margin for a lease costs up to 7% on the jobs that reach their target. It and the four job lengths keep 0-25 on the ground, where
the run detects its plateau at least four times sooner. Neither shortened the time to a target.
The second search and the cost model's absent classes gain only in 0-22. Without the discount of a scheduled round, the first seed of
`split_mesh` was unfinished after 3,119 rounds, against 83 rounds to the target with it.

## Rules without a measured gain
| Rule | Unchanged jobs | Changed job | Without (s) | With (s) | Ratio |
|---|---|---|---|---|---|
| A change of the aggregator in mid-run must save 30% more | 0-11, 0-7, 4-36, 7-17 | 2-22 | 1,801 / 1,928 / 1,910 | 1,801 / 1,928 / 1,908 | 1.00 |
|  |  | 3-32 | 728 / 700 / 698 | 734 / 700 / 698 | 1.00 |
|  |  | 4-35 | 885 / 105 / 944 | 885 / 105 / 1,117 | 0.95 |
|  |  | 7-0 | 259 / 134 / 185 | 501 / 134 / 263 | 0.71 |
| A restart of the optimizer costs a fifth of the job | 0-11, 3-32 | 2-22 | 1,733 / 1,928 / 1,720 | 1,801 / 1,928 / 1,908 | 0.95 |
|  |  | 4-35 | 885 / 105 / 1,048 | 885 / 105 / 1,117 | 0.98 |
|  |  | 4-36 | 491 / 159 / 225 | 642 / 159 / 195 | 0.96 |
|  |  | 7-0 | 263 / 134 / 185 | 501 / 134 / 263 | 0.72 |
|  |  | 7-17 | 368 / 515 / 368 | 368 / 502 / 368 | 1.01 |
| Local steps are candidates only at the job's start | 0-24, 0-25, 0-8, 4-36, 7-0 | 7-17 | 288 / 502 / 218 | 368 / 502 / 368 | 0.77 |
| Algorithms fall back in one direction | 4-36, 5-38 | 0-1 | 6,178 / 6,490 / 5,581 | 6,178 / 6,490 / 7,152 | 0.92 |
|  |  | `split_mesh` under `none` | 11,383 / 3,986 / 4,599 | 11,331 / 4,003 / 4,674 | 0.99 |
| At least eight trainers are selected | 0-24, 0-25, 0-8 | None | | | |
| The pilot's second placement uses the orbit's rounds | 0-17, 0-38, 3-25, 7-0, 7-17 | None | | | |
| The curve counts from 0.1% of the job on | 2-22, 5-38 | 8-28 | 632 / 533 / 697 | 687 / 560 / 697 | 0.96 |
| The deadline search restarts at the decided duration after an unusual round | 4-36, 5-38 | None | | | |
| A tenth of the progress always remains (`MIN_REMAINING_SHARE`) | 0-7, 3-32, 4-35, 4-36 | None | | | |
| The review interval is capped (`MAX_REVIEWED_S`, twice the ideal time) | 3-32, 4-35 | 0-22 | 636 / 4,804 T / 614 | 649 / 15,344 / 14,720 |  |
|  |  | 4-36 | 501 / 159 / 195 | 642 / 159 / 195 | 0.92 |

These are candidates for deletion. The two restart costs and the restriction of local steps lose time in 7-0 and 7-17.
They overlap with each other, and removing several together was not measured.

## Rules that were measured on the planner alone
These figures are single predictions of the first search, with no training.

| Rule | Job | Without | With |
|---|---|---|---|
| Subsets of the trainers are searched under an energy budget | `lab.toml`, 1,000 tiles a satellite, 40 Wh | 251 s | 40 s |
| A subset is charged for its relays | The same | 33 s | 40 s. It corrects the energy estimate, and has no measured gain |
| The pilot skips an algorithm that is predicted to take 1.5x | Eight jobs of seed 0 that have a pilot | 30 trials | 25 trials |
| The timeline of a connected fleet ends at `STEADY_SPAN_S` | `mixed_incomes`, 1,000 tiles a satellite | 1.1 s of CPU | 1.2 s of CPU. No gain |

## Tests
For each rule on this page, a test fails when the rule is patched out. `tests/planning/search/test_search_rules.py` has the margins, candidate filters,
review intervals and the pilot's trials. Most of those tests assert the rule's direct effect, not a shorter run. The others are in
`test_search.py`, `test_aggregator_choice.py` and `test_progress.py`.

Not ablated: the pilot's limits on satellites, rounds and samples, the size bounds of a timeline, `link_efficiency`, `LEADER_LINK_COUNT`,
`budget_margin`, the limits of an amendment, and the conditions on which `full-first` starts to train.
