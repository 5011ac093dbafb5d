# Exact updates carried frozen weights

## Symptom
The independent test of the clients found it. With a frozen backbone, an update had 2.0 times the model's size, and the
job took three times the energy.

## Cause
`FixedPointCodec` encoded the whole flat vector.

## Fix
It encodes only the ranges between the frozen ones.

## Cost
None. Such jobs report less time and energy than before.

## Test
`test_an_exact_update_holds_no_frozen_weight` in `tests/training/pytorch/test_module_state.py`.
