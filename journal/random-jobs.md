# The tail of the random jobs

This continues [search.md](search.md), and replaces its margins and waiting rules. "3-6" is scenario 6 of the generator's seed 3.
Seed 1 was run only for [the measurement](#the-measurement). A figure is one run unless it says otherwise. Runs vary by 20%, and by a whole
ground pass where contacts are rare.

## Problem
The default took 1.14 times the best simple alternative, three of 40 jobs took over twice as long, and three more ran so many
rounds that they hit a wall-clock timeout. A tail of 2% needs over a hundred jobs to be seen.

`InProcessCluster` gives the mission time of a run on real processes to the last digit, in about 15 core-seconds. So I ran 160 jobs
(seeds 0, 2, 3, 4) under the default, both aggregators, `none`, `full` and `kfac`, with a trace of every epoch and decision. Against the best
of those on the same training seed, which favours them, the default took 1.18x. Ten jobs were over 2x, and two timed out.

## The causes
| Cause | Evidence | Change | After it |
|---|---|---|---|
| The leader trained alone | 4-36: 1,732 rounds of 0.8 s on 138 tiles a class, 1,839 s. One short round set the start of the next deadline search, which never saw the mesh again | A steeper [wall of few tiles](predictor-form.md#the-present-formula). The search restarts at the decided duration | 331 s (*) |
| The wait for a downlink was a mean over the timeline | 2-19: the lease was predicted at 793 s and took 25 s. The ground took 455 s | The first downlink after each of four likely ends of the job | 27 s, with the next change |
| Every round was assumed to cross the mesh | 4-24, 2-15: the scheduler ran rounds of 2 to 3 s on ground links, and the search chose the algorithm for rounds of 10 to 22 s | `Action.is_direct` | 130 to 25 s; 135 to 37 s (*) |
| The leader's battery was not modelled | Leases at 10 Mbit/s took 5 to 11 times their prediction (0-12, 3-1, 3-16, 3-35, 4-3, 4-7) | The leaders' energy bounds the rounds | Five of the six choose the ground. 0-12: 23,196 to 6,200 s |
| The pilot calibrated only the ground's large batches | 3-25: 114 rounds predicted in orbit, against 46 by the pilot of a forced lease | Its second placement uses the orbit's rounds | 3,047 to 873 s (*) |
| A round waited for every reachable class | 2-11: the last but one round took 245 s instead of 1.7 s | It waits only for a class that has missed 5% of the job | 0.98x over 142 jobs; 2-20: 1,377 to 474 s |
| Rounds that lack classes undo progress | 0-12 fell from 0.87 to 0.67 | Such rounds wait on the ground too | 0.98x over 81 jobs: five gain over 25%, three lose as much |
| A waiting leader made no further versions | 3-6 was above the target without three versions, returned its lease and waited 28,000 s for a pass | One round per quarter of the mission time | 34,770 to 3,403 s (*) |
| A leader without accuracies trained on | 0-6: eleven times the predicted job | The bar for a round rises with the unevaluated progress | It stops at about twelve times the job (*) |
| Algorithms alternated | `split_mesh` under `none` switched three times, and halved its progress each time | One shared estimate, and fallback in one direction | See [search-rules.md](search-rules.md) |
| Rounds predicted at 1e10 collapsed the estimate | 8-28: "nothing remains" at an accuracy of 0.3 | The curve counts from 0.1% of the job on | No gain; see [search-rules.md](search-rules.md) |
| A stock travelled although the search saw no gain | `dove` moved 110% to 160% of its tiles | The stock must beat the best action without a move | 17% to 47% on eight of ten seeds, in the same time. No net change on 26 jobs |

(*) From versions that also differ in other changes of this table. The trainer's [shifts for reused tiles](scarce-tiles.md) arrived meanwhile, too.
[search-rules.md](search-rules.md) ablates each of these rules by itself. Several gain nothing there.

## Smaller rules, each by itself
| Rule | Without it |
|---|---|
| An overrun narrows the gap to the ceiling (`PlannerState.overrun`) | Two of 59 jobs time out: 0-6 and 0-27 |
| With a recall target, the scarcest class counts | 1.06x over 17 such jobs; 2-35 takes 12,981 s instead of 1,009 s. That job is erratic: later versions took 1,000 to 17,000 s |
| The deadline search restarts at the decided duration | 1.01x over 76 jobs; 3-6 takes 3,403 s instead of 2,388 s |
| Training time has a weight of 5% beside the arrival (`SLACK_WEIGHT`) | 1.00x over 74; 0-6 takes 10,455 s instead of 2,798 s |
| The gap after the timeline's end is looked up | 0.99x over 77; 0-27 takes 3,924 s instead of 1,789 s. A wait of 3,000 s is predicted as 6,000 s |
| A restart of the optimizer costs a fifth of the job | 2-22 took a lease at 90% of the job, and 1,729 s instead of 673 s (*) |
| The first move must predict 5% | `sparse` plans to move 25,018 tiles, for the same median time |
| An overdue lease returns | 1.00x over 69: 4-3 takes 3,305 s instead of 1,901 s, but 2-24 1,205 s instead of 1,546 s |

The last one is insurance against causes that the model lacks, and has no mean gain. Its margin was raised after that measurement.
[search-rules.md](search-rules.md) measures it with the present margin.

`planned` had lost to `none` in `one_station` with "0.00%" moved. Two of the three published seeds are identical. The third moved 0.012% of
the tiles, and its run then differed as another seed would.

## The margins
- **`multi_pass_ratio = 6` is gone.** If the ground wins with rounds that outlast a pass, the scheduler drafts the first one. In `pairwise`
  under `none`, the cost model says about 19,000 s, that draft 103,000 to 204,000 s over eight start times, and a run with 1,000 tiles a satellite
  took 155,798 s. Leases took 21,900 to 26,200 s.
- **A lease needs 20%, not up to a factor of two.** Replaying the first decision of 160 jobs against both aggregators' runs gave a regret of 1.14x for the
  old margin, and 1.12x, 1.11x, 1.12x and 1.13x for 0, 10%, 20% and 30%. With 10%, `lab.toml` chose a lease that took 5% longer than the ground.

## What failed
- **Larger batches after an overrun.** 4-12 drew 85,000 samples a round, which only cost wall-clock time.
- **Freezing the outputs of absent classes.** After 24 rounds on six classes, 0.86 fell to 0.68 as it is, to 0.71 with those outputs frozen, and to 0.76 with the
  whole last layer frozen. The features drift, and twelve balanced rounds recover little. Only not training helps.
- **Waiting once 30% of the classes are starved, not 75%:** 1.07x over 44 jobs.
- **A model of broadcasts over several passes,** from each satellite's accumulated uplink. It added 5% to `pairwise`, which needs a factor of seven. The time goes
  into the scheduler's own limits: one hub, and a second pass for the update.
- **Scaling every prediction by a drafted first round.** At the edge of a pass, that round is off by up to 400x.
- **Returning a lease when the model, not the pace, says it is late.** Beyond the end of the leader's path the model is pessimistic. 5-14 took 2,730 s instead of 80 s.
- **Returning a lease to rounds that outlast a pass.** It slowed `none` in `pairwise`, which would have overstated the gain from moving.
- **Postponing every round that is predicted to be poor.** With a target near the model's ceiling, even rounds of the whole fleet were rated
  as poor: 60 satellites ran 7 rounds in 40 epochs. A round whose trainers hold most tiles of every class now never waits, and they run 40.
- **Treating every lasting absence as fatal after an overrun:** 1.02x over 72 jobs.

Two rules were deleted. Counting the passes over a cohort's tiles changed none of 81 jobs. Separate priorities for planned floors changed the forecasts of
`water_only` and `mixed_incomes` by under 0.4%, and gained nothing on 27 jobs that move tiles.

## Results
These are in-process runs, without `check`. The alternatives are `ground`, `orbit`, `kfac`, `full` and `none`.

| Jobs | Before | After |
|---|---|---|
| The 160 above, against the best alternative on the same training seed | 1.18x; ten over 2x; two missed | 1.03x; six over 2x; none missed. These alternatives ran on older code, which flatters it |
| 80 new ones (seeds 7 and 8), against the alternative that was best on another training seed | | 1.01x over 77; three over 2x; none missed |
| The same, against the best on the same seed | | 1.15x; four over 2x |
| Runs inside the 90% interval | 126 of 148 | 211 of 233, with a median error of 11% |
| `one_station` with 3,000 tiles a satellite, eight seeds: `planned` over `none` | | 0.92x. The five seeds without a move are identical |
| `dove`, ten seeds: `planned` over `full` | | 1.05x |

The traces of two of the 80 jobs (7-36 and 8-28) led to fixes before that last run. Their first run gave 1.00x, three over 2x and one timeout.
Three in 77 is 1.6 in 40, so "at most one of 40" holds about every second time.

## The measurement
Seed 1 ran once at fb7b817, on real processes with `check` and a timeout of 700 s, which no run met. The alternatives were `none`,
`floor:100`, `full`, `kfac`, `shampoo` and both aggregators. Each ran on two training seeds: the second selects the alternative, and the first compares it.
The same 40 jobs had been [measured once before](search.md), and the sizes of their losses prompted this work. Their traces were not used.

| Measure | Limit | Before | Now |
|---|---|---|---|
| Geometric mean over the best alternative | 1.1x | 1.14x | 1.016x |
| Jobs over 2x | One | Three | None; the worst takes 1.25x |
| Targets that only an alternative reaches | None | Three undecided | None |
| Runs inside the 90% interval | 80% | 65 of 74 | 79 of 80, with a median error of 5% |

All 640 runs passed `check`. The tail is shorter than that of seeds 7 and 8 above, which is partly luck.

## What remains
- The pilot's error decides the aggregator when the two are close. 7-0 and 7-17 have other class counts, and a forced lease is 2x and 6x sooner.
- With drained batteries, the scheduler spends energy on short rounds that the cost model would not choose. 6-8 and 0-37 take 4 to 18 times the search's prediction.
- One round can still wait 1,200 s for an overdue class (2-20).
- The leader's path is planned before the search, for the median job. `planned` and `full` can get different paths, and 7-36 then misses the pass that `full` makes.
