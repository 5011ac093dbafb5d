# Transparent images were trained on as black ones

## Symptom
The independent test of the inputs found it. Tiles outside a footprint lowered the pixel mean from 130 to 54.

## Cause
A pixel was transparent if its alpha was below the image's maximum, which no pixel is if that is 0.

## Fix
Alpha 0 is always transparent, so such an image is skipped with the usual notice.

## Cost
A stopped run on such images could not be resumed at first. It now [keeps the old reading](corrected-readers-strand-runs.md).

## Test
`test_transparent_image_has_no_data` in `tests/datasets/test_image_interpretation.py`.
