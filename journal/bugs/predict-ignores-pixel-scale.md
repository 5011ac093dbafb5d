# `predict` classified images in another unit

## Symptom
The independent test of the clients found it. A model of digital numbers gave one class to all reflectance images.

## Cause
Scaling clipped every pixel to one end of the range, and only 8-bit images were told from the others.

## Fix
`load_tiles` applies the check of `data.source` for mixed units. It also refuses images whose typical values are 100
times beyond the training range, or as floats 100 times below it.

## Cost
The model file stores no declared scale or offset, so a smaller difference of units is not detected.

## Test
`tests/datasets/test_prediction_units.py`.
