# A predictor for each algorithm, and for the user's own job

## The problem
The predictor knew FedAvgM on two data sets. It gave one time for every target above 0.86 and for any
PyTorch model, and saw samples but not the tiles behind them.

## The form
I kept the formula of [predictor-form.md](predictor-form.md), whose FedAvgM constants took 120
core-hours, and gave each algorithm its own table. A one-gradient algorithm is the case of one local
step. Three terms changed:

- Sample noise was linear in the exponent, which explodes below the critical batch. It is now a power
  of 1 + critical batch / samples, and class imbalance raises the critical batch.
- Reuse is new: a power of 1 + r / the effective number of held tiles of a class. It replaces the
  constants 4,000 and 50 of [value-of-moves.md](value-of-moves.md). The planner multiplies the held
  tiles by the turnover of the satellites in reach; that factor is an assumption.
- Each class is paired with at most 32 others, so the cost is linear in the classes. Coverage per class
  would be linear too, but cannot tell two disjoint groups of classes from a random split.

## The fit
Random designs, each stopped after 14 s of CPU (`conv_net`: 110 to 800 s), and held out by trial:

| Algorithm | Trials | Targets reached | Median error | 90th percentile | Missed |
|---|---|---|---|---|---|
| `kfac` | 125 | 544 | 8% | 26% | 25 |
| `local_kfac` | 77 | 169 | 13% | 69% | 28 |
| `local_muon` | 26 | 63 | 18% | 79% | 25 |
| `local_soap` | 39 | 118 | 10% | 29% | 5 |
| `soap` | 51 | 194 | 10% | 41% | 13 |

- A stalled trial that is cut off after nine rounds says almost nothing, and unmoved `shards` was
  predicted to reach 0.90 with `local_muon` in 238 rounds. A flat curve now counts as censored at up to
  three times its length; with that and more trials the prediction is 4,140.
- Short `conv_net` trials extrapolated badly to 0.90: 74 rounds for `soap` (measured: 110) and 95 for
  `local_muon` (31). The round counts of nine tuning runs, in `deep_model_rounds.jsonl`, now weigh five
  times as much as other observations. They give 126 and 38, and are of course inside the fit.
- For `local_muon` the fit overstates skew: 39 rounds to 0.88 on unmoved `ocean`, against 31.

## Pilots
| Option | Verdict |
|---|---|
| Constants from the model's size | Cannot know how hard the images are |
| The run's own accuracy curve | Kept, but a job of 6 to 13 rounds has chosen and moved before it says much |
| Disagreement of the satellites' updates | Not tried: the ground receives only their sum |
| `calibrate` as it was | 18 trials per algorithm |
| **Trials of only the strategies that the planner would choose between** | At most four |

Mission time on jobs outside the fit, with the real planner and link-free training, one seed each:

| Job | Predicted | Trained | Samples of the pilot / of the run |
|---|---|---|---|
| 8-pixel tiles, `dirichlet`, 60 satellites | 35 | 35 | 3.3 |
| 24-pixel tiles, slow uplink, 60 | 1,821 | 1,785 | 2.8 |
| Two bands, `shards`, 60 | 48 | 60 | 3.4 |
| The example PyTorch module, `hot_spot`, 60 | 28 | 29 | 28 |
| 12-pixel tiles, `shards`, 600 | 25 | 27 | 2.1 |

All five were inside their intervals, which is too few to measure coverage. On 20 multispectral
images the pilot levelled off at 0.40 against a target of 0.75, and the run did not reach it either.

The last column was too high. Since those runs, a second algorithm gets a trial only within 1.5x of the
first, and a trial ends at three times the run's predicted samples. The PyTorch pilot fell from 28 to 1.8 times the
run's samples, and its error rose to 10%. The other four errors were then 0, 0, 18 and 4%.
