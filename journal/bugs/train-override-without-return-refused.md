# A module whose `train()` returns nothing was refused

## Symptom
The independent test of the clients found it. Release 0.3.0 trained such a module.

## Cause
The trial passed on the result of `module.eval()`, which is that of `train(False)`.

## Fix
It passes the module. No other call uses that result.

## Cost
None.

## Test
`test_train_override_need_not_return_the_module` in `tests/training/pytorch/test_module_state.py`.
