# `predict` used state of the untrained module

## Symptom
The independent test of models found it. A module that caches values in evaluation mode scored 1.00 in plain PyTorch and
0.25 in `predict`. LoRA layers that merge in `train(False)` were suspected of the same, and the regression test
confirmed it.

## Cause
The module stayed in evaluation mode while callers replaced its weights. The trial export compared two results of the
same cache.

## Fix
Between calls the module is in training mode, and `compute_logits` enters and leaves evaluation mode. If that writes to
a tensor, the flat vector is restored exactly, since undoing a merge leaves rounding errors. At start-up, a module with
perturbed weights must give the logits of a new module that loads its `state_dict`, which refuses a cache that is never
cleared. Fourteen timm and torchvision architectures pass, with the same initial weights and logits as before.

## Cost
Building a PyTorch model takes about twice as long: 2.5 s instead of 1.4 s for ResNet-18, in one measurement on a loaded
machine.

## Test
`test_evaluation_and_prediction_use_the_exported_tensors` in `tests/training/pytorch/test_module_state.py`.
