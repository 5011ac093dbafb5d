# Refitting the predictor to fleets

## Problem

The constants came from fixed trainers, ten classes and whole models. On a fleet like Planet's they failed in two ways. With
`data.skew = "ground_track"` and a target of 0.8, runs took 2.0 to 2.6 times their forecasts. With a pretrained ResNet-18, `plan` predicted a miss of
the one-day horizon, although runs took 8 to 10 hours. On other images, the pilot corrected the scale but kept EuroSAT's ceiling, so it could not know
how near the target was to the limit of few tiles.

## The trials

424 link-free trials join the earlier 1,370. They have growing kernels, cohorts whose members change, rare classes, [regions](coverage.md), and
data sets of up to 62 classes. Those with more than 21 classes divide EuroSAT's classes by color and texture, so their labels are computed. Each
other data set gets its own ceiling and scale in the fit, as a pilot would give it. These errors are from four folds.

| Trials | Targets reached | Median error | 90th percentile |
|---|---|---|---|
| `patch_cnn` on EuroSAT | 5,741 | 10% | 46% |
| On 20 classes; 30 | 115; 172 | 9%; 9% | 39%; 33% |
| On 45 classes; 62 | 109; 98 | 13%; 11% | 73%; 30% |
| On UC Merced, with 10 validation images a class | 108 | 30% | 119% |
| `conv_net` on EuroSAT | 1,328 | 20% | 60% |
| Changing trainers | 762 | 12% | 49% |
| With rare classes; on ground tracks | 382; 155 | 15%; 21% | 57%; 88% |

ResNet-18 has only two trials, because a round takes about ten seconds. They fall into one fold, so it has no held-out error. They need 17 and 13 rounds to
0.9, where the old constants predicted 68 and 53. Local steps with growing kernels, and `conv_net` on other data, have no trials.

## What changed, and what each change gained

The loss is the fit's robust loss, per target of the named trials. Fixed trainers have about 0.8.

- **The ceiling is fitted.** It was 0.91 for `patch_cnn`, so `plan` refused targets that trials reach: the best one got 0.928. The fit gives 0.94.
- **The model forgets earlier trainers.** The planner counted the tiles of every satellite in its timeline, which spans 1.5 jobs. With rare classes, the loss was 1.40 for a
  window of 40 noise-free rounds, 1.19 for 12 and 1.27 for 4. A power of 0.6 on the turnover gave 1.28. The planner now counts within a quarter of its timeline.
- **Very rare classes cost rounds at any batch size.** My first refit did not fix the ground tracks: it predicted 34 rounds, and runs took 67 and 70. My random
  designs had no class at 1/300 of a balanced share in rounds of thousands of samples. On 22 further trials with such shares, the loss was:

  | Form | Loss |
  |---|---|
  | Imbalance only raises the critical batch | 2.13 |
  | The same with a share floor of 0.01; 0.002 | 1.78; 1.70 |
  | A factor of 1 + k · (share of the rare classes) | 1.51 |
  | **That, with k in proportion to 1 / gap**; to its square | **1.26**; 1.29 |

  A loss of accuracy in proportion to the imbalance, which I had tried first on the milder designs, was fitted as almost zero.
- **Scarce tiles no longer release a stage.** They flatten the accuracy, which the release rule took for a model that is too small. On the ground tracks it
  switched to the whole model after about 23 rounds, and rounds became twice as long. A stage is now kept if the predictor attributes a slowdown of 1.5 to the tiles, and the
  job is expected to end within 1.5 times its prediction.

| Ground tracks, seeds 0 and 1 | Forecast (s) | Run (s) |
|---|---|---|
| The first refit | 5,981; 6,202 | 22,349; 25,661 |
| With the last two changes | 9,906; 9,939 | 13,632; 11,868 |

Both runs are now within the 90% interval, but still late. In the link-free test of `test_predicted_rounds.py`, the rounds are 1.7 times the prediction, and were
over 3 times. With ResNet-18, the forecast is now 40,698 s; I did not repeat that run.

The sampler draws at most a quarter of a class's tiles in a round, which leaves the rarest ones one or two samples. Drawing more when the trainers change could be a real gain, and was not tried.

## The pilot

The old pilot shrank the search's best actions to a few satellites, and fitted one crossing of the target in each trial. It thus depended on the fleet and the seed. The new one trains
fixed batches of 320 and 1,600 samples to 1.6 times the rounds of the target, and fits the ceiling to seven levels of each curve. Fleets and seeds with similar
tile counts share it. It also records when the kernels had to grow, so that a forecast pays for the larger stage. I did not compare the two pilots on the same jobs.

## A second refit

Two errors remained: connected meshes finished at about 0.85 times their forecasts, and `conv_net` needed 2.5 times its forecast to reach 0.92. "Fleet N" is of the planner benchmark's development suite, on seed 101.

- **Crops cost less at easy targets.** Trials with crops needed 0.78 times their predicted rounds to 0.675, and 0.97 times to 0.877. Most generated fleets end within their crops. The factor now depends on the gap
  to the ceiling. The fit had also added the term's prior mean without evaluating it. I expected that correction to remove a tenth, but the fitted value only went from 0.27 to 0.26.
- **No trial with growing kernels had taken `conv_net` above 0.906.** Six long ones now do, and they are observed up to 0.007 below the best accuracy.

| `conv_net`: rounds to 0.92 | 288 samples a round | 1,026 |
|---|---|---|
| Trials | 428; 517 | 211 |
| Predicted before | 359 | 149 |
| Predicted now | 450 | 180 |

That explains a factor of 1.2 of the 2.5. The rest is probably the cost of a released stage, which the forecast omits for a job without a pilot. I did not repeat the real runs to 0.92.

| Run over forecast | Fleet 0 | 3 | 13 | 15 | 16 | 18 | 22 | 23 | 26 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 0.95 | 0.74 | 0.87 | 0.80 | 1.01 | 0.94 | 0.88 | 0.76 | 0.88 | 0.87 |
| After | 1.00 | 0.79 | 1.05 | 0.89 | 1.00 | 1.01 | 0.97 | 0.94 | 0.92 | 0.95 |

## Turnover by class

In `hot_spot` fleets whose satellites meet in pairs, one balanced satellite leads throughout, and its visitors hold water and one other class. The turnover counted each visitor in full, so it was about 4.5.
It is now the geometric mean over the classes of the tiles seen in a window, relative to those held at one time. For evenly mixed visitors that is the earlier value.

| Run; forecast (s) | Fleet 25 | 46 | 53 | Their turnover in orbit |
|---|---|---|---|---|
| Members seen | 3,567; 1,874 | 32,663; 12,310 | 4,711; 3,121 | 3.7 to 4.7 |
| Tiles weighted by their squared share of the draws | 4,542; 3,615 | 27,428; 31,830 | 7,622; 8,035 | 1.1 |
| **Tiles seen, by class** | 3,219; 3,566 | 30,350; 29,260 | 5,541; 6,419 | 1.7 to 1.9 |

The second row is the textbook effective sample size, and was my first choice. It made the ground lead fleets 25 and 53, which was slower. A tile that is drawn once is worth much more than its share of the draws.
The last row also has the refit.

Two further changes make the turnover independent of the timeline. The ground gets a timeline of its own whenever it could win, and a later search never lowers the running aggregator's turnover.
Both were measured with the second row's formula. `planned` and `none` from the ground then had equal forecasts wherever `planned` moved nothing.

| `planned` over `none`, both led from the ground | Fleet 20 | 36 | 52 | 56 |
|---|---|---|---|---|
| Before | 0.50 | 1.69 | 0.85 | 1.07 |
| After | 0.57 | 1.00 | 1.02 | 0.94 |

I had hoped for identical runs. But the milestones of `planned` add bytes to each plan, a deadline moves by a second, and the samples differ from then on. Fleet 20's ratio came from [a release](growing-kernels.md#releases-that-the-forecast-does-not-expect).
