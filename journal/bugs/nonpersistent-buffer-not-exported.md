# An updated buffer with `persistent=False` was not exported

## Symptom
The independent test of the clients found it. The validated model scored 0.54, and the exported one 0.42.

## Cause
The trial export followed a whitening round, after which the buffer still had its initial value.

## Fix
After a training pass with perturbed weights, a new module that loads the `state_dict` must give the same logits. That
also refuses state in plain attributes, and accepts a buffer that no prediction reads. Exporting the buffer would break
`load_state_dict`.

## Cost
Building a PyTorch model takes about twice as long: 2.5 s instead of 1.4 s for ResNet-18, in one measurement on a loaded
machine.

## Test
`test_state_that_cannot_be_exported_is_refused` in `tests/training/pytorch/test_module_state.py`.
