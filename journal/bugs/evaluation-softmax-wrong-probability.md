# `predict` applied a second softmax

## Symptom
The independent test of the clients found it. A module with a softmax in evaluation mode got a median probability of
0.41 instead of 0.81.

## Cause
Probabilities were detected only in training mode.

## Fix
Such outputs are converted to their logarithm. A refusal would have made the stored runs of these modules unusable,
although they trained correctly. A sigmoid in evaluation mode only is refused.

## Cost
None.

## Test
`test_a_softmax_in_evaluation_mode_keeps_its_probabilities` in `tests/training/pytorch/test_module_state.py`.
