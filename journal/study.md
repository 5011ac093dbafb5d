# The example study

## The values, fixed before any method was run

| Value | Source |
|---|---|
| 207 satellites, 12 stations, 363,492 images a day | The fleet of the OrbitalBrain paper, which has 363,563. 1,756 for each satellite is the nearest whole number. |
| Orbits, link rates, batteries, 100 MB tiles, 1 tile/s | The description of a fleet like Planet's that earlier testers used, unchanged. They are assumptions from public descriptions, not measurements. |
| A model of 9 MB | MobileNetV2 with ten classes. That description had 45 MB, which takes 1,440 s over its uplink. No pass is that long, so the federated baselines could hardly have trained. |
| 50 tiles/s on the ground | An assumption: one data-centre GPU against an embedded one. |
| The default mapping of land cover | It gives 76% water. Planet images mostly land, but the grid does not separate lakes from oceans, and `SeaLake` needs a source. |

## What happened

[The table](../docs/benchmarks.md#a-day-of-captures) has the result. No value of the world was changed after the first run.

- The first FedAvg, with default settings, reached 0.65 on seed 1. Against that, `planned` would have looked over ten times sooner. Tuning gave FedAvg 14 points, and left a factor of 4.9.
- `planned` first lost to `none`, and both idled for ten hours. [Two rules of the planner](capture.md#the-planner) caused that. They were fixed on seed 1, before the measurement.
- The first attempt at the measurement ran only `downlink`, since the grid called `planned` and `none` infeasible. With 207 satellites, each one's share of the first 100 captures rounded to zero. No small test had more satellites than that.
- `floor:10` moved about 130 tiles in six hours on seed 1, for an accuracy of 0.813 against 0.810. A leader in orbit had 0.36 after 1.5 hours, when the ground had 0.68. The urban classes are so rare that only the ground's passes reach enough of them.

**The speedup counts conservatively.** The baseline's time is that of its best version, not the horizon. Each run counts only from when its test accuracy stays at the level.

## After FedBuff's passes were fixed

We feared that [a starved FedBuff](bugs/fedbuff-leaves-passes-unused.md) had flattered `planned`, and repeated four methods at commit 48045226. All twelve runs passed `check`.

| Method | 24 h at 1e7ce313 | At 48045226 | Lead of `planned` at 1e7ce313 | At 48045226 |
|---|---|---|---|---|
| FedAvg | 79.4 | 78.7 | 4.9x | 3.7x |
| FedBuff | 75.1 | 75.1 | 8.8x | 7.1x |
| Asynchronous | 75.0 | 75.1 | 8.8x | 7.4x |

That fear was wrong: this fleet's downlinks are equal and fast, so nobody starved. The leads fell because `planned` itself became slower, with 79.1 after six hours instead of 82.4. That missed the goal of 4x.
The cause was [an early release of the stage](bugs/rare-classes-release-fixed-duration-stage.md). With its fix, `planned` has 82.6, and leads the same runs of FedAvg by 5.1x. The runs in the table predate two later changes: seeds now vary the orbital phase, and FedBuff's energy omits the trainings that end after the horizon.

## What remains

- `async` takes 15,000 server steps of about 155 ms. Encoding each new broadcast in 3 bits is 55% of that, and evaluating it 12%. The whole study took 77 minutes at commit 1e7ce313,
  because a busy machine stretched its last run of `async` to over an hour. The other five methods repeated their results of b5ad8ee0 exactly.
- The rounds of `planned` grow to 300 s and 12,000 samples, three quarters of them water. The predictor wants more of the rare tiles in each round, and overrates that when it plans for an accuracy of 1.
  FedAvg gained 6 points from short rounds, so `planned` may have room too. That was not tried.
