# A head of zeros hid BatchNorm

## Symptom
The independent test of the clients found it. `auto` did not freeze the statistics, and missed the target. BatchNorm
without running statistics was accepted.

## Cause
Every probe compared the logits of the initial weights, which were constant. A buffer behind a layer of zeros also
passed for a constant one.

## Fix
The probes run a second time with noise on the trainable parameters (`pytorch/probing.py`).

## Cost
Building a PyTorch model takes about twice as long: 2.5 s instead of 1.4 s for ResNet-18, in one measurement on a loaded
machine.

## Test
`test_only_auto_freezes_statistics_also_behind_zeros`, `test_a_buffer_behind_a_layer_of_zeros_is_averaged` and
`test_state_that_cannot_be_exported_is_refused` in `tests/training/pytorch/test_module_state.py`.
