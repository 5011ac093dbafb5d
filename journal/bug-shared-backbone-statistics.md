# The probes overwrote the statistics of a backbone that is loaded once

## Symptom
The independent test of the clients found it. A factory that wraps a global backbone trained with, and exported, the BatchNorm statistics of noise images. Test accuracy was 0.760 instead of 0.785.

## Cause
`check_factory` compared only the outer modules. The probes, and training, wrote to tensors that the next call of the factory returned again. `load_state_dict(assign=True)` from a global shared them too.

## Fix
If two results of the factory share a storage, every result is copied before its first pass. A module that cannot be copied, or whose copy calls an original layer, is refused. Runs that 0.3.0 began are built as before.

## Failed attempts
None.

## Cost
One more call of the factory for each model.

## Test
`test_tensors_that_factory_calls_share_keep_their_values` and the next test in `tests/training/test_module_state.py`.
