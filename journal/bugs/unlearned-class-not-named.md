# The tutorial's model never predicted one class, and no command said so

## Symptom
`run --variant split_mesh` reached its target of 0.8 in 853 s, with a test recall of 0 for AnnualCrop. `run` printed
`min_class_recall 0` among its other fields, `compare` printed nothing, and the report's badge was green.

## Cause
The target is the mean recall, and nine of ten classes can meet it. The planner uses that on purpose: it does not wait for a class
that the target does not need.

## Fix
`results/class_recalls.py` derives the warnings from `test_recalls`, so stored runs and grids get them too. `run`, `resume`, `status`,
`compare`, `sweep`, both reports and the API's results show them. The exit status stays 0, because the run met the target that its user set.
A default for `training.target_class_recall` would have changed every published time, so only the variant sets it.

The built-in scenario without the variant needs no change: its lowest recall is 0.755.

## The variant
With a required recall of 0.5 alone, the leader runs many short rounds while it waits for the last class. Slower processors cut their number.

| `split_mesh`, policy `planned` | Seed | Mission time | Rounds | Lowest test recall |
|---|---|---|---|---|
| As it was, 50 tiles/s | 0 | 853 s | 816 | 0 |
| Recall 0.5 | 0 | 1,582 s | 1,279 | 0.82 |
| | 1 | 660 s | 503 | 0.80 |
| Recall 0.5 and 5 tiles/s (chosen) | 0 | 1,412 s | 367 | 0.70 |
| | 1 | 742 s | 188 | 0.79 |
| | 2 | 1,543 s | 377 | 0.77 |

With the chosen settings, `full` took 2,102 s, 683 s and 4,006 s, so it wins on seed 1. `none` took 5,831 s on seed 0.

Three classes on each satellite would also have helped, but `plan` then moved no tile on seeds 0 and 1, and the tutorial is about moving.

## Tests
`tests/cli/test_unlearned_classes.py` and `tests/cli/test_builtin_scenario.py`.
