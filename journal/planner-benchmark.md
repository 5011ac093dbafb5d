# A benchmark of generated fleets

## Problem

The planner chose well on the scenarios that it was tuned on, and badly on a fleet like Planet's. Nothing measured it in between.

## The design

- **Ranges.** They surround that fleet, and favor slow crosslinks and uplinks, because the choice matters there. The model and the skew follow the fleet's
  index, so that 30 fleets have every skew and exactly three pretrained models.
- **Targets** lie 0.04 to 0.11 below what link-free training reaches on the same images, and 0.05 lower on ground tracks. A fleet may still be unable to reach its target.
- **More classes** come from dividing EuroSAT's classes by color and texture, and adding UC Merced's 21. No real data set of 45 classes was at hand.
- **The pretrained model** is the first two stages of ResNet-18. The whole one takes about ten seconds a round, which exceeds the CPU time of a run.
- **Selection** runs the six alternatives in the order of their forecasts, and stops each once its mission time exceeds the best. That cannot change the winner.

## Measurements

The planner before the roll-outs and the growing kernels (commit c576b908) ran on 15 development fleets, all but one on EuroSAT. To save time, the alternative was
selected by its forecast, which favors `planned`.

| Fleet | `planned` (s) | Forecast (s) | Alternative (s) | Cause |
|---|---|---|---|---|
| 25 | 10,014 | 6,920 | 6,947 | The same rounds, but 20 of them lay just below the target. |
| 16 | 484 | 456 | 460 | It moved 329 tiles for no gain, at 1.42 times the energy. |
| 8 | 1,942 | 1,082 | 3,755 | Rare classes were predicted to cost too little. |
| 20 | 21,361 | 40,558 | 97,433 | The stock won, but its early rounds were predicted to add nothing. |
| 17 | 2,973 | 3,621 | 5,513 | |
| 1 | Missed | Missed | | One station, and no alternative was predicted to finish. |

Eight further fleets tied with their alternative, and one had none measured. Over the 13 pairs, the geometric mean was 0.83 and the worst ratio 1.44.
The median error of the forecasts was 17%, and 13 of 14 runs were within their interval.

After the [refit](predictor-refit.md), `planned` ran on nine development fleets with `patch_cnn` on EuroSAT. The median error of the forecasts was 13%, and eight runs were within their
interval. The ninth was fleet 25 again, at 1.67 times its forecast. One refit earlier, three fleets with 20 or 30 classes and a pilot were off by 0%, 3% and 32%.
No fleet with a deep or pretrained model has been run since, and neither has the measurement suite.
