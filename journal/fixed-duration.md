# A job with a fixed duration

Papers in this field compare the accuracy after a day, not the time to a target. Every rule of the planner refers to a target, so
the question was how little had to change.

## What the planner aims for

| Option | Finding |
|---|---|
| Keep `target_accuracy` as a hint | A user who leaves the default of 0.8 gets a planner that believes the job is about to end for most of the day, and stops moving tiles. Not built. |
| Search for the highest target whose forecast meets the horizon | Exact in theory. It costs several forecasts at the start, fails if tiles are captured later, and still needs a rule for a job that passes that target. Not built. |
| Plan towards an accuracy of 1 | **Chosen.** The predictor clamps its gap, so it counts the rounds until the accuracy levels off. Candidates that end after the horizon were already ranked by the training that they deliver before it. |

The price is that a short job sizes its rounds like a long one. That loss was not measured by itself. A pilot still trains to the default target,
because a trial that never arrives fits nothing.

## When to release a stage

The rule for a target releases a stage if its tangent is too far from that target. With a target of 1, it would release every stage at once.
The target is therefore the accuracy after a usual gain over the remaining time, of which at most a log ratio of `MAX_LOOKAHEAD` counts.

These are test accuracies on seeds 1 and 2, for `fast` with 32 satellites at 3,000 km, `patch_cnn` and EuroSAT:

| Horizon (s) | Whole model | Lookahead 0.001 | Lookahead 1 (chosen) | Lookahead 3 |
|---|---|---|---|---|
| 150 | 0.734, 0.736 | 0.858, 0.855 | 0.858, 0.855 | 0.858, 0.855 |
| 500 | 0.841, 0.850 | 0.907, 0.900 | 0.907, 0.900 | 0.907, 0.900 |
| 1,500 | 0.900, 0.892 | 0.918, 0.921 | 0.918, 0.921 | 0.912, 0.921 |
| 6,000 | 0.922, 0.923 | 0.927, 0.928 | 0.926, 0.928 | 0.927, 0.930 |

The stages gain 12 points in the shortest job and half a point in the longest. The lookahead hardly matters here, because this model never
needs its taps on EuroSAT. The value 1 keeps a release for models that do, such as `conv_net` on Fashion-MNIST. That case was not measured.

## Which accuracy is compared

The result is the version with the best validation accuracy. The first idea was to read that maximum from `rounds.csv`. But the maximum
of thousands of noisy versions, as asynchronous training has, exceeds that of a few even if the models are equally good. So each version
that was the best so far is evaluated on the test split when the run ends, and `compare --times` uses only those figures.
