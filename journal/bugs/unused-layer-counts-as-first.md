# An unused or attention layer took the role of the first one

## Symptom
The independent test of the training found it. An unused `Linear` turned whitening off, and the job took 624 s instead of 343 s. Behind a BatchNorm, the real first layer was tied.

## Cause
Each matrix without a recorded call of a `Linear` or `ConvNd` was sorted before all others. A weight-normalized classifier lost the last position for the same reason.

## Fix
The [counted passes](stage-charge-omits-layers.md) give each matrix the index of the first product that reads it. One that no operator reads follows the first layer, so it has neither role.
If only one matrix is used, that keeps the classifier's role and is not whitened. A run that started before format 9 keeps its order.

## Test
`test_first_and_last_matrices_are_those_of_the_forward_pass` in `tests/training/pytorch/test_operations.py`.
