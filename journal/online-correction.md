# Correcting the prediction during a run

Measured on FedAvgM with the scripts of commit 4d6373f. The other algorithms are in
[predictor-per-algorithm.md](predictor-per-algorithm.md).

## Problem

Rounds vary between seeds, and on other data the constants can be wrong by a large factor. The
planner needs the remaining work and an interval from a state of a few numbers.

## Design

The unknown is the progress (summed `1 / predicted rounds`) at which the run ends. The prior is a
Student t with 2 degrees of freedom in its logarithm. The likelihood extrapolates a moving average
of the validation accuracy to the target. The posterior is evaluated on a grid, cut off at the
earliest round that can complete the streak of three.

## Options

Replayed on link-free trials by `benchmarks/predictor/online.py`. Cells are the median error of the
total rounds and the coverage of the 90% interval, for `patch_cnn` on EuroSAT at 0.80.

| Extrapolation | Runs | 0% done | 10% | 25% | 50% | 75% | 90% |
|---|---|---|---|---|---|---|---|
| Power law towards a ceiling | 533 | 7.6% / 92% | 10.2% / 84% | 9.2% / 84% | 7.1% / 87% | 5.5% / 96% | 3.4% / 90% |
| Function of the gap to the target | 1,538 | 7.7% / 92% | 8.8% / 87% | 8.4% / 85% | 7.6% / 85% | 5.4% / 91% | 2.8% / 93% |

The two are close there, but the power law, with guessed constants, failed elsewhere. For `mlp` at
0.65 it raised the error from 19% to 47% at 10% done, against 18.5% now. At 0.83 it covered 69% at
90% done, against 93% now.

The wrong guess was that the distance depends on the ceiling. At 0.04 to 0.07 below the target, the
median log of final over current progress was 0.79, 0.80 and 0.80 for targets 0.75, 0.80 and 0.83.
So the distance is now `slope · 0.18 · log(1 + gap / 0.18) + 0.05`, with one slope per model and
data set (11.5 to 17.5), which `calibrate` refits. It needs no ceiling, which is unknown for a
user's data.

The mean was fitted to the extrapolation error, and then the scale (0.043 + 0.17 · distance) to the
quantile loss of the posterior, on the first 2,000 seeds. The shipped 0.045 + 0.2 · distance is
rounded up for slack. Fitting both to the quantile loss did no better (781 against 775), and biased
the mean. An extra scale for the first rounds fitted to 0 and was removed.

## What it gains

| Case | 0% done | 25% | 50% | 75% | 90% |
|---|---|---|---|---|---|
| Right constants | 7.7% | 8.4% | 7.6% | 5.4% | 2.8% |
| Synthetic data with EuroSAT's constants | 725% | 583% | 96% | 14% | 3.6% |
| EuroSAT with the synthetic constants | 86% | 51% | 27% | 9.9% | 1.9% |

With the right constants the first half of the curve adds nothing, and the interval covers 85%
there rather than 90% (74 to 86% for `mlp`). With wrong constants the curve overrules the prior
only in the second half. That is why jobs that visibly differ from the fitted trials get a wide prior, and
why `calibrate` exists.
