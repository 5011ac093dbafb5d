# Training on the ground

The benchmark used to compare the orbit with a script: free relays, free training, and the smallest sample that reached the target in
hindsight. The policy `downlink` replaces it with a real run. [The manual](../docs/guides/ground-training.md) says what it does.

Unless noted, tuning figures are geometric means of mission times on seeds 0 to 5, at 200 tiles/s. They come from a harness that runs the
product's planner and real training without satellites. Single runs vary by 10% to 30%, so differences below 10% are noise.

## The ground as an owner

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who owns a downlinked tile? | One owner with the index N, whichever station received it | An owner per station: the stations share a coordinator, and a round would need a sum over them. |
| How does it arrive? | The satellites' `TileRelay` and `TileInbox`, served from memory | Bundles, as for checkpoints: they have no reservations, fragments or receipts, and exist only under a lease. |
| Where is it durable? | One tensor file per epoch, named by the commit | A `TileStore`: it is local to a host, so a standby elsewhere would lack it. Tensor files already reach a majority before a commit. |
| What about partial tiles? | A `buffer` file per commit, which also holds the algorithm's client state | Dropping them at a restart: `resume` would give another result, and a tile longer than a pass might never arrive. |
| How do rounds and downlinks share the epochs? | A plan reserves each downlink for a window, and pays at once. Rounds run meanwhile, in epochs without a plan. | A forest in every round: a round on the ground takes seconds, and each would pay a plan, reports and their energy. |

The satellites' code did not change. To them, the ground is a target like any other.

The simulator found one bug: a suspect with a reservation far ahead was never probed (seed 14,000,210). After its fix, seeds 14,000,200 to 14,000,700 pass.

## Making the baseline strong

The first real run of `pairwise` took 5,370 s and 1,953 tiles, with the recipe of the orbit and 60 draws a tile. The script had needed 856 tiles.
The ground is limited by its tiles and not by its arithmetic, so regularization matters most.

| `pairwise`; each row changes the one that it names | Time (s) |
|---|---|
| A: tied kernels, rounds of 500 samples, weight decay 0.04, rate decay 0.07 | 5,305 |
| B: A with weight decay 0.12; 0.2 | 4,448; 5,451 |
| B with rate decay 0.02; and a first round at 20 tiles a class; and 150 draws | 4,509; 4,548; 4,348 |
| C: B with color jitter 0.05, 100 draws and rate decay 0.04 | 2,838 |
| C with jitter 0.09; with weight decay 0.06 | 2,936; 2,754 |
| C with derivative kernels; with whole kernels; and 300 draws | 2,439; 2,455; 2,208 |
| D: whole kernels, rounds of 1,000, 200 draws, a first round at 20 tiles a class | 2,272 |
| D with weight decay 0.2; rate decay 0.01; jitter 0.08; average decay 0.9 | 2,369; 2,174; 2,307; 2,237 |
| D on seeds 0 to 3, with 200 draws; 600 draws | 2,218; 2,102 |

| `ocean` | Time (s) |
|---|---|
| Weight decay 0.12, rate decay 0.01 | 6,723 |
| Weight decay 0.06; rate decay 0.04; jitter 0.025 | 5,701; 5,723; 6,458 |
| Rate decay 0.04 on seeds 0 and 1, with 200 draws; 600 draws | 4,581; 4,151 |

- **Color jitter gains 1.6 times by itself.** Only the ground uses it. In orbit, few jobs draw a tile often enough, and it was not measured there.
- **A wrong guess:** smaller stages were expected to need fewer tiles. Whole kernels were better. So the stages are released at once if the
  downlinks limit the job, and by the rule of the orbit if the arithmetic does.
- Without a limit on the draws, a run's wall-clock time is that of 200 samples a mission second. Going from 200 to 600 draws gains 5% to 10%, at up to three times the samples.
- With 200 draws, `pairwise` took 2,353 s at 200 tiles/s, 3,252 s at 20 and 4,175 s at 4 (two or three seeds).

In `rings`, some classes are in planes that rarely see a station. Filling each downlink when it opens took 5,584 s (seeds 0 to 2), because the scarcest class
had about 20 tiles. Letting a scarce class reserve the passes of the next 900 s takes 3,798 s. Windows of 6 tiles instead of 12 change nothing (3,823 s).

## Captured tiles

In `examples/study.toml`, three classes make up about 1 in 2,000 captures each. The ground holds nearly every such tile that a report has named.
These figures are for seed 1 at 50 tiles/s. The accuracies are from training on one recorded sequence of arrivals.

| Change | Effect |
|---|---|
| Common classes stop at a ratio of the balanced count, and plans are then up to 45 s apart | By 43,000 s: 3,300 epochs instead of 9,900 without the pause, and the same scarce tiles |
| That ratio at 10; 30 | A final accuracy of 0.909; 0.915. The code uses 20. |
| 200; 600; 1,000 draws a tile | 0.714; 0.778; 0.783 at 5,000 s, and 0.897; 0.905; 0.909 after a day |
| Rounds no larger than the balanced count, so that a scarce class has a larger share | **Nothing:** 0.896 against 0.897 after a day, and 0.53 against 0.71 at 5,000 s |

A real run of that day, with the chosen settings, passed `check`. It downlinked 47,000 tiles, and its best version had a validation accuracy of 0.903.

## Against the script

[The measurement](../docs/benchmarks.md#training-on-the-ground) used seeds 200 to 202. The real runs are sooner than the script was on ten seeds, although the script paid for neither relays nor training:
3,586 s against 4,410 s in `ocean`, and 1,653 s against 2,293 s in `pairwise`. The script had no color jitter. In `rings`, its free relays gave 2,293 s, and the real run takes 3,527 s.

The docs used to say that the ground matches or beats the orbit with the links of `lab.toml`. That rested on an estimate, and predates the growing kernels. Its downlinks carry about 60 tiles a second
and the target needs 1,000, so the ground takes 17 s against 12 s. The variant `slow_uplink` gives the same picture: 16 s against 12 s.

## The forecast

`GroundRollout` runs the same planner without a cluster, so the arrivals are exact. The finish comes from the predictor of the orbit: the ground's samples over
those that rounds of 200 would need on its present tiles. At the true finish, that ratio was 0.5 to 4.7, with means of 1.2 in `pairwise`, 2.3 in `lab.toml` and 3.3 in `ocean`.
The forecast uses 1.8. The ratio rises steeply with the tiles, about sevenfold for twice as many in `pairwise`, so the time depends little on that constant.
On the measurement seeds, the forecast was too long in `orbit.toml`: 1.2 times in `ocean`, 1.5 in `pairwise` and 1.5 in `rings`. It was 0.8 to 0.9 of the result in `lab.toml`.
Once the orbit [met its first pass](pass-deadlines.md), that bias made `planned` choose it in `pairwise`, where `downlink` is 1.3 times sooner.

The predictor was fitted without color jitter. A tile on the ground now counts 1.6 times, which is the gain measured above, and the ratio is 2.3, which is that of the jobs that arithmetic limits.

| Forecast over run, seeds 100 and 101 | `lab.toml` at 200 tiles/s | At 5,000 | `ocean` | `pairwise` | `rings` |
|---|---|---|---|---|---|
| Before | 0.86; 0.80 | 1.05; 0.85 | 1.37 | 1.18; 1.37 | 1.10 |
| After | 1.08; 1.00 | 1.07; 0.87 | 1.00 | 0.87; 1.01 | 0.90 |

The old estimate remains for scenarios without `ground.tiles_per_s`, because `ground_training_s` is a documented output and a roll-out needs a rate.

## Not built

- **Both sites at once.** In a prototype, fine-tuning the orbit's checkpoints on the ground took 1,200 s in `ocean`, against 1,125 s in orbit and 1,049 s on the ground alone.
  In `sparse` it took 616 s, against 445 s on the ground.
- **Color summaries.** A satellite could send 25 color statistics of each tile that stays in orbit, and the ground could recolor its own tiles to match. In that prototype, about 170 tiles then
  reached 0.85, and `pairwise` took 562 s. EuroSAT's classes differ mainly in color, and no other data set was tried. The baseline would be up to four times sooner on EuroSAT with them.
