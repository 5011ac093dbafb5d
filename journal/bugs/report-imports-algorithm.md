# `report` imported the scenario's custom algorithm

## Symptom
The independent test of a researcher's workflow found it. Top-level code of the module that `training.algorithm` names
ran during `report`.

## Cause
The baselines' forecast builds a planner, which loads the algorithm. Only the predictor was guarded.

## Fix
A custom algorithm omits the baselines, as a custom predictor does. The forecast also added the run's
`import_directories` to `sys.path` if the model was custom, where any optional import of a library could have found a
module. It no longer changes the path.

## Cost
The report of a custom algorithm has no predicted baselines.

## Test
`test_report_does_not_import_the_algorithm` and `test_baseline_does_not_add_the_runs_directories_to_the_import_path` in
`tests/report/test_received_run.py`.
