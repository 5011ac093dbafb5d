# Kernels that grow during training

**Problem.** Nine tenths of the reference job were arithmetic: 598 samples of 10 s in each of about 75 rounds. A study of
about twenty ideas found one large gain. If a kernel is a fixed filter times a matrix over the channels, a sample costs 36% in
`patch_cnn` and 17% in `conv_net`, and EuroSAT needs no more rounds. The study released the taps at fixed times, which fit one job.

Unless they are called real, the figures below are link-free trials on tuning seeds, with 600 samples a round and the charges
of `examples/orbit.toml`. Times are geometric means.

## Representation

| Option | Verdict |
|---|---|
| The server keeps the whole model, and projects for each broadcast | Nothing else would change, but a handover would ship the whole model's state. |
| The server's state is in the stage's coordinates | Chosen. Only evaluation and export expand it. Handovers, standbys and checkpoints shrink too. |
| A second module with other layers | It would lose the user's hooks, and could not serve any module that builds its own graph. |
| The layer's `_conv_forward` is replaced during a call | Chosen. The stage's matrix occupies the start of the kernel's own tensor, so any other reader of that tensor changes the logits, and the verification sees it. |

A stage is a `ParameterLayout`, so the codecs, algorithms and charges needed no change. `Recipe.stage` selects it, and the server's step
converts a state that is in another stage. A standby, a fork or a resumed leader therefore needs no further message.

The projection keeps each kernel's sum and first moments. That undoes the expansion exactly, and turns the He initialization of
a kernel into that of a matrix, so version 0 stays the user's own.

The conversion at a release takes about six operations for each value of three vectors, once for the broadcast and once for the step.
It is not charged. That is about 20 ms in the reference job, which never releases its kernels.

## When to release

Balanced validation accuracy of seed 1:

| Job | Stages | Round 40 | 100 | 200 | 350 |
|---|---|---|---|---|---|
| EuroSAT, `patch_cnn` | Whole | 0.860 | 0.890 | 0.915 | 0.925 |
| | Tied | 0.868 | 0.902 | 0.918 | 0.929 |
| | Tied, and whole from round 30 | 0.860 | 0.899 | 0.911 | 0.921 |
| EuroSAT, `conv_net` | Whole | 0.841 | 0.887 | 0.915 | 0.932 |
| | Tied | 0.849 | 0.898 | 0.912 | 0.921 |
| | Tied, and derivatives from round 100 | 0.849 | 0.897 | 0.922 | 0.932 |
| Fashion-MNIST, `conv_net` | Whole | 0.819 | 0.844 | 0.856 | |
| | Tied | 0.741 | 0.787 | 0.818 | |
| | Tied, and derivatives from round 40 | 0.741 | 0.831 | 0.852 | |
| | Tied, and derivatives from round 100 | 0.741 | 0.788 | 0.844 | |
| UC Merced, `conv_net` | Whole | 0.745 | 0.787 | 0.815 | |
| | Tied | 0.662 | 0.741 | 0.755 | |

`patch_cnn` never needs its taps on EuroSAT, so the study's release after 450 s would have wasted most of the gain at higher targets.

**A wrong guess.** The training loss seemed the best signal, because a leader in orbit always has it. With replay it flattens near 0.53
in every stage, and it knows nothing of the target.

The rule fits a tangent to the recent accuracies over the log of the training. Training is counted in rounds without gradient noise, so
small rounds and rounds with few classes count little. The distance is the log ratio at which the tangent reaches the target.
From round 24 on, it had these ranges in the tied stage:

| Job | Target | Distance | The tied model reaches it |
|---|---|---|---|
| EuroSAT, `patch_cnn` | 0.88; 0.925 | Up to 0.51; 0.50 to 0.72 | Yes |
| EuroSAT, `conv_net` | 0.90; 0.92 | Up to 0.69; 0.38 to 0.79 | Yes |
| Fashion-MNIST, `patch_cnn` | 0.73 | Up to 0.74 | Yes |
| Fashion-MNIST, `patch_cnn` | 0.76 | 0.71 to 1.15 | Not in 220 rounds |
| Fashion-MNIST, `conv_net` | 0.85 | 0.92 to 1.46 | Not in 220 rounds |
| UC Merced, `conv_net` | 0.78 | 0.61 to 1.06 | Not in 200 rounds |

A stage that takes 42% of the next one's time is released above 0.9. The limit falls to 0 as that share rises to 90%, because a stage
that saves no time can only delay the target. The planner estimates the share from each round's own hops and training times.
The target of 0.78 on UC Merced was fixed from the whole model's curve, before any tied `conv_net` had been trained on it.

| Job | Seeds | Whole (s) | With the rule (s) | Released in round |
|---|---|---|---|---|
| Fashion-MNIST, `conv_net` to 0.85 | 2 and 3 | 1,800 | 586 | 28 and 32 |
| UC Merced, `conv_net` to 0.78 | 2 to 4 | 885 | 361 | 28 in one seed |
| Fashion-MNIST, `patch_cnn` to 0.76 | 2 to 6 | 2,180 | 2,312 | 28 to 100 |

The last row needs the whole model, and **is 1.06 times later**. Its tied rounds are worth a little less than they cost.

Restarting a quarter of the step-size schedule at a release gave 612 s instead of 620 s, 388 s instead of 361 s, and 2,387 s instead of 2,312 s.
Restarting only the moving average gave 2,340 s. Both were dropped. A release keeps the schedules and empties the optimizer.

Three cases have no usable accuracies:

- A leader out of the ground's reach releases a stage after 1.5 times the job's predicted rounds.
- A job that continues above its target is waiting for `target_class_recall`, and is released.
- A stalled stage must not end the job, so the plateau test counts only rounds of the whole model.

The rule cannot tell a lack of capacity from a lack of classes. A real run of `rings` stalled at 0.79 for want of tiles, and was released needlessly.

## Further ideas

These are `patch_cnn` to 0.88 on EuroSAT, tied, with seeds 10 to 29. The standard errors are 1% to 3%.

| Change, alone | Time (s) | Rounds | Kept |
|---|---|---|---|
| None | 315 | 61 | |
| Crops of 8 pixels for 25 rounds | 266 | 63 | |
| Crops of 12 pixels throughout | 254 | 68 | |
| Crops of 8 and then 12 pixels, for 25 rounds each | 247 | 67 | Yes |
| Crops of 8 and 12 pixels until rounds 15 and 43; the same with scattered blocks | 250; 247 | 63; 63 | No: blocks fit only `patch_cnn` |
| Decomposing the small factors every third round | 299 | 62 | Yes: with the crops, 223 s |
| Weighting a tile by its error to the power -0.3 | 305 | 59 | No |
| Weighting it by its inverse feature norm; both weights | 312; 315 | 60; 61 | No |
| A step size of 0.55; a replay share of 0.75; a weight decay of 0.02 | 302; 304; 305 | 58; 59; 59 | No |

The last row's changes together took 223 s to 211 s, and gained nothing on Fashion-MNIST (352 s against 350 s). The error weights added nothing to them.

Crops also helped `patch_cnn` elsewhere: 1.18x at 0.905, 1.68x at 0.80, 1.20x on Fashion-MNIST and 1.23x on UC Merced.
**They failed for `conv_net`.** It took 158 rounds instead of 129 on EuroSAT, 698 s instead of 620 s on Fashion-MNIST, and missed its target
in one of three trials on UC Merced. Its padding makes a crop's features differ from those of the tile. Only models without padding are therefore cropped.
Padded models on large tiles are untested, and might gain.

A ResNet with four residual blocks and frozen BatchNorm, on which nothing was tuned, reached 0.88 on EuroSAT in 368 s instead of 1,084 s. That is seed 2 alone.
It stayed tied, and needed 146 rounds instead of 84.

## Real runs

These are the nine scenarios at full size, under `planned`, on seed 200 at commit 5d75f62c. Each passed `check`. The [baseline](corrected-baseline.md) is the same seed at 329698bb, so the ratio
includes every change between them, such as the new planner. **One seed says little**, least of all in the last three rows.

| Scenario | Baseline (s) | Now (s) | Ratio | Wh: baseline; now | Test accuracy | Arithmetic (s) | Links (s) | Waits and delivery (s) |
|---|---|---|---|---|---|---|---|---|
| `ocean` | 895 | 244 | 3.66 | 3,630; 1,055 | 0.877 | 196 | 39 | 9 |
| `low_energy` | 1,083 | 254 | 4.26 | 3,716; 1,083 | 0.869 | 197 | 43 | 14 |
| `water_only` | 976 | 236 | 4.14 | 4,300; 1,360 | 0.875 | 184 | 42 | 10 |
| `mixed_incomes` | 3,879 | 2,561 | 1.51 | 4,087; 1,241 | 0.875 | 206 | 89 | 2,267 |
| `fast` | 113 | 67 | 1.69 | 742; 439 | 0.882 | 24 | 33 | 10 |
| `deep` | 214 | 58 | 3.68 | 1,382; 264 | 0.896 | 24 | 31 | 4 |
| `sparse` | 1,097 | 221 | 4.97 | 257; 34 | 0.851 | 139 | 37 | 44 |
| `pairwise` | 5,863 | 2,179 | 2.69 | 156; 77 | 0.839 | 1,358 | 270 | 551 |
| `rings` | 2,605 | 2,560 | 1.02 | 663; 590 | 0.862 | 851 | 552 | 1,157 |

The geometric mean is 2.72. What limits each scenario now:

- `ocean`, `low_energy` and `water_only` are still four fifths arithmetic.
- `mixed_incomes` idled its rich satellites. [That was fixed](training-while-others-charge.md) after these runs.
- `fast` and `deep` spend half of their time on links, at 0.6 s and 0.3 s a round. Overlapping the links with the arithmetic is what remains.
- `rings` stayed near 0.79 from 1,700 s to 2,400 s, in the tied and in the whole model. Its tiles are the limit.
- `pairwise` depends on its passes. In a run of seed 1, outdated checkpoints filled the first pass of 190 s, and the job ended at the next one. That is not fixed.

The same code with and without stages gave these times, each on one seed:

| Scenarios | Without stages, over with them |
|---|---|
| `lab.toml`: `ocean`, `slow_uplink`, `low_energy`, `sparse`, `one_station` | 1.51, 1.39, 1.70, 1.75, 1.55 |
| 14 random scenarios with `patch_cnn` | 2.20 as a geometric mean, and 1.03 to 4.74 |

Three further random scenarios exceeded 70 s of wall-clock time, one with stages and two without, and give no ratio.

## Real runs of the harder targets and other data

These are the mission times in seconds of seeds 200, 201 and 202, on 600 processes.

| Job | 329698b | 5e9e509 |
|---|---|---|
| `patch_cnn` to 0.905 | 2080, 2079, 1860 | 483, 620, 496 |
| `conv_net` to 0.92 | 4382, 3430, 4383 | 1686, 1086, 737 |
| `conv_net` on Fashion-MNIST to 0.85 | 1834, 1834, 1244 | 640, 800, 715 |
| `conv_net` on UC Merced to 0.78 | 1357, 616, 692 | 388, 1537, 1148 |

The link-free trials had promised 2.5x on UC Merced, and the real runs give 0.95x. The two slow seeds took 246 and 133 rounds against 48 and 54,
at about half the time a round. With ten validation images a class, an accuracy has a standard error of three points, which is more
than the gain of doubling the training. So the release rule and the stopping rule both follow noise there. Three seeds cannot separate that from a real loss
of the tied stage. The next step would be ten seeds, with `training.grow_kernels` on and off.

The forecast of `conv_net` to 0.92 was 447 s on every seed, against 737 to 1,686 s. It was not traced.

## Three seeds

These are seeds 200, 201 and 202 at commit ec6a1680, on an AMD EPYC. Every run passed `check`, and none had an unscheduled fault. `deep` ran as processes, and the others in one process.
The baseline's seed 200, and its `ocean`, `water_only` and `pairwise`, are the earlier runs of 329698bb. Its other twelve runs were measured beside these.

| Scenario | Baseline (s) | Now (s) | Forecast (s) |
|---|---|---|---|
| `ocean` | 895; 956; 1,031 | 216; 248; 201 | 275; 274; 274 |
| `low_energy` | 1,083; 925; 1,153 | 230; 248; 225 | 277; 276; 276 |
| `water_only` | 976; 962; 875 | 234; 257; 187 | 281; 281; 281 |
| `mixed_incomes` | 3,879; 3,027; 3,502 | 1,532; 1,205; 2,291 | 919; 981; 897 |
| `fast` | 113; 127; 120 | 61; 61; 54 | 58; 57; 57 |
| `deep` | 214; 200; 250 | 92; 56; 60 | 42; 42; 42 |
| `sparse` | 1,097; 1,094; 1,146 | 198; 305; 253 | 211; 326; 257 |
| `pairwise` | 5,863; 6,342; 5,375 | 2,075; 2,318; 3,134 | 5,456; 5,971; 3,057 |
| `rings` | 2,605; 2,622; 1,411 | 3,127; 2,001; 1,318 | 2,463; 1,997; 1,347 |

The geometric means of the ratios are 2.83, 2.86 and 2.90. That is above the limit of 2, and short of the goal of 4. `rings` is 1.05 times sooner as a mean, but 1.2 times later on seed 200, where it also
took 752 Wh instead of 663. `mixed_incomes` still varies from 1,205 s to 2,291 s at about equal energy, so it probably still waits needlessly. Neither was traced.

## What the figures do not show

- On EuroSAT both reference models end with tied kernels. A user could gain as much by choosing a smaller model.
- Mission time follows operation counts. Real processors run fixed filters and 1×1 convolutions less efficiently than 3×3 ones.
- The ground's competitor may use any stage, since its training is free. That did not shrink its sample: on seeds 200 to 202 it needs 1,770 tiles for 0.88,
  and 720 to 1,080 for 0.85. The whole model alone had needed 1,310 to 1,770 and 660 to 880, with other random draws.

## A false violation

With stages in the simulator's orbit seeds, `check` reported that standbys stepped before their state had arrived. It expected a state to be at least as large as
the largest model of the run. It now expects the model of that round's stage.

## Releases that the forecast does not expect

On the planner benchmark's development fleets, most runs from the ground that took twice their forecast had the predicted rounds, but had released their tied kernels. The rule had two defects.

- **It released a stage that was on schedule.** At 0.4 of the predicted job, the target is rightly 2.5 times the training away. That exceeds the limit if the next stage costs only twice as much.
  A stage that has sufficed in the pilot or the fitted trials is now kept while its tangent ends within the forecast, plus what a restart costs in the next stage.
- **It missed the cost of a model that outlasts a pass.** In fleet 20 the broadcast grew from 306 s to 550 s, which no pass carries. Rounds took 4,000 s instead of 470 s, and the estimate of that ratio was 1.9.
  Half an orbit is now added to such rounds.

These are mission seconds on seed 101. Fleets 20 and 58 ran `none` from the ground.

| Rule | Fleet 2 | 61 | 20 | 58 |
|---|---|---|---|---|
| Before | 479 | 1.9 times its forecast of about 850 | 75,504 | 56,253 |
| Keep the stage until its overrun has cost as much as a release | 318 | 1,019 | 39,542 | 112,574 |
| **Keep it while its tangent meets the forecast, and count the passes** | 391 | 1,198 | 34,275 | 56,253 |

Fleets 2 and 61 gain by the first change alone, and fleet 20 by the second. The last row also has [the second refit](predictor-refit.md#a-second-refit), which changes the samples.
The middle row ignored the accuracies for too long: fleet 58 stalled 0.09 below its target, and the late release met a decayed step size.
