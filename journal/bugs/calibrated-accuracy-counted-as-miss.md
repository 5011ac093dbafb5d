# With a calibration file, a higher accuracy counted as missed although nothing ran

## Symptom
The independent test of the clients found it. `ratios.csv` had a miss for an accuracy that the job reaches without the
file.

## Cause
The file is refused for another target. The grid took that for an infeasible setting, because only a number differed
from a valid one.

## Fix
A file that does not fit raises `UnusableFileError`, which stops the grid with exit 2.

## Cost
None.

## Test
`test_calibration_for_another_accuracy_is_refused_and_no_miss` in `tests/experiments/test_grid_results.py`.
