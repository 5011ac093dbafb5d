# One fill value stopped another from being masked

## Symptom
The independent test of the inputs found it. With one -32768 in an elevation band, the -9999 of the other bands was
data.

## Cause
Only the minimum over all bands was tested.

## Fix
Each band masks every fill value that is at least twice as far below 0 as its other samples.

## Cost
A stopped run on such images could not be resumed at first. It now [keeps the old reading](corrected-readers-strand-runs.md).

## Test
`test_several_fill_values_are_masked` in `tests/datasets/test_image_interpretation.py`.
