# Training through one ground station

## Problem
In the `one_station` variant of `examples/lab.toml`, about 15 of 600 satellites are in ground reach, each
for a minute or two, and each holds water and one other class. `planned` took 426 s on seed 0 and `free`
141 s. The targets were 200 s, and 85% of the time that `free` saves. **Both are missed.**

Unless noted, figures are mean mission seconds to 0.85 on EuroSAT, from the real planner and contact plan
with link-free training of each scheduled round. Seed n starts at hour n. One seed can change by a factor
of three between similar designs, because the accuracy crosses 0.85 just before or after a period with
few classes. Differences under about 25 s are noise.

## Result
Seeds 2, 5, ..., 23, which no design was selected on:

| Policy | Before | After |
|---|---|---|
| `planned` | 336 | 249 (117 to 436) |
| `none` | 506 | 393 (112 to 847) |
| `full` | | 268 |
| `free` | | 115 |

`planned` gains 52% of what `free` saves, and is within the noise of `full`. A real run on seed 0 took
217 s in 52 rounds, moved 8,520 tiles (0.07%) and passed the check. Its forecast was 287 s.

## Design
It applies once few satellites are in reach and most will leave before the job ends.

1. **Pooled samples.** A summed gradient depends only on the round's total of each class. Quotas per
   satellite spent half of a round on water, and drew a few received tiles as often as 2,000 own ones.
   Sinkhorn scaling of the held counts balances the total instead. A scarce class aims at a quarter of
   its tiles at most.
2. **The algorithm that is best on balanced data.** The first contacts favoured `soap` on 12 of 16 seeds,
   even with pooled samples. `none` gains too: 457 to 398 s, with class weights up to 1.5.
3. **No upweighting of rare classes.** After pooling, a class is rare only if few of its tiles are in
   reach. A weight of 10 probably overfits them.
4. **Requests by dwell time and scarcity,** until the job ends.
5. **A lookahead of at least the elapsed time.** The predicted remainder became short while the job
   went on, and the floor and the sampled contacts shrank with it.

Sixteen seeds, 0, 1, 3, 4, ..., 21, 22:

| Design | `planned` |
|---|---|
| Before | 361 |
| 1 and 4 | 296 |
| 1, 2 and 4 | 278 |
| The same, class weights up to 1.5 | 259 |
| 1, 2, 4 and 5 | 239 |
| 1 to 4 | 236 |
| **1 to 5** | **242** |
| Twice the lookahead | 238 |
| Continuous requests without the weights of 4 | 250 |
| Never wait for a contact if a prompt round predicts under 4 times the usual rounds | 249 |

3 and 5 each gain 40 s alone, but no more together, so either gain may be partly noise. The weights of 4
are within the noise as well; they won on 9 of the 16 seeds.

## Earlier designs
Eight seeds, 0, 3, ..., 21, with `kfac` prescribed and a prototype of the sampler:

| Design | `planned` |
|---|---|
| Before, with `auto` | 358 |
| Before | 357 |
| Pooled samples that the predictor does not see | 331 |
| Pooled samples | 324 |
| Deadline scan limited to 5 s | 346 |
| The limit and pooled samples | 334 |
| The limit and 4 | 339 |
| A: the limit, pooled samples and 4 | 272 |
| A with `auto`; with `soap` | 266; 310 |
| A, a scarce class aims at 8% of its tiles | 292 |
| A, poor rounds are never skipped | 270 |
| A, step size scaled by the root of the round's predicted progress | 280 |
| A, class weights up to 1.5 | 254 |
| Pooled samples and 4, rounds never wait for contacts, with or without skipping | 308 |

- I expected the choice of `soap` to explain the gap. Prescribing `kfac` alone gained nothing.
- Rounds of 30 to 65 s that wait for a missing class look wasteful, but short rounds without it were no
  better.

## When it applies
Without a limit on the satellites per class, `sparse` qualified at one of 11 start times, and took 26.0 s
there instead of 25.7 s over six seeds. Requiring a turnover of 1.5 excluded it, but on 7 of 24
`one_station` seeds delayed the change until after the first choice of algorithm. Four satellites per class
separates the two. Schedule hashes of up to 16 epochs are unchanged for `ocean`, `hot_spot`, `slow_uplink`,
`deep_slow_uplink`, `fixed_trainer`, `low_energy` and `sparse`.

## What remains
A class can be sent only while a holder is in reach. In design A, seed 12 idled for 114 s without a useful
round, and seed 15 committed only two rounds between 25 and 122 s. `free` has all classes on every satellite.
Preparing satellites before they come into reach was not built, since no plan can get to them
(long-transfers.md). Starting solves sooner was not tried. The predictor was not refitted for pooled rounds.
