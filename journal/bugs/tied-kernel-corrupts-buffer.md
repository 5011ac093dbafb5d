# A kernel that fed a buffer was tied

## Symptom
The independent test of the training found it. A module that evaluates with a moving average of its kernel reached 0.115 instead of 0.67, and the engines gave different models.

## Cause
In a stage, the kernel's tensor holds the small matrix and stale values. `verify_kernels` compared only logits, and evaluated before the training pass had changed the buffer.

## Fix
Comparing the buffers needs a tolerance, which a slow average passes. Instead, a kernel is tied only if exactly one operator reads it in each of the
[counted passes](stage-charge-omits-layers.md). That does not depend on magnitudes, and adds no pass.

## Test
`test_layer_whose_expansion_differs_is_trained_whole[AveragedConvolution]` in `tests/training/models/test_stages.py`.
