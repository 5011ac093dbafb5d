# `predict` refused dark images, and accepted other offsets

## Symptom
The independent test of the model fixes found that floating-point images of a dark class exit 2. Two known issues were
the reverse: images with 50 times the training values, or with another declared offset, were classified.

## Cause
The [guard](predict-ignores-pixel-scale.md) knew only the training range, and compared both ends with its top.

## Fix
Unless the images have 8 bits, the model's file records their declared scale and offset, the peak of the darkest images
and the largest median. `predict` refuses another declaration, floats 100 times below the darkest images, and values 20
times above the top. For a file of 0.3.0, the bottom of the range stands for the darkest images.

## Cost
Such models have another `model_sha256`; a stored run keeps its metadata. The factors 100 and 20 were not tuned. A smaller
undeclared difference of units is not detected, nor is an offset for a file of 0.3.0, nor small values if its range starts at 0.

## Test
`tests/datasets/test_prediction_units.py`. Its cases now take the spec from a real data set.
