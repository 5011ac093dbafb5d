# The probes overwrote the statistics of a backbone that is loaded once

## Symptom
The independent test of the clients found it. A factory that wraps a global backbone trained with, and exported, the BatchNorm statistics of noise images. Test accuracy was 0.760 instead of 0.785.

## Cause
`check_factory` compared only the outer modules. The probes, and training, wrote to tensors that the next call of the factory returned again. `load_state_dict(assign=True)` from a global shared them too.

## Fix
A new run is refused if two results of the factory share a trainable parameter or a buffer that training changes. Frozen and constant tensors may be
shared. `predict`, and runs that 0.3.0 began, work as before.

## Failed attempts
Copying the whole module [left its closures behind](copied-module-keeps-closures.md). Copying only the shared layers also copied the
owner of a hook on them, which was then never trained. It missed a `copy.copy` of the backbone too, and refused lists of shared layers. The
independent test of the fixes found each. Both attempts could train another model without an error, so nothing is copied now.

## Cost
Such a factory must copy its backbone itself.

## Test
`test_training_is_refused_if_it_changes_tensors_that_factory_calls_share` in `tests/training/pytorch/test_module_state.py`.
