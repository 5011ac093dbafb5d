# A module with an empty parameter was refused

## Symptom
An independent test of the released version found it. `nn.Parameter(torch.empty(0))` gave NumPy's error about a
zero-size array.

## Cause
The parameter became a segment of length 0, whose peak the update codec took.

## Fix
Tracing gives no segment to a tensor without elements. It is still exported.

## Cost
None.

## Test
`test_evaluation_and_prediction_use_the_exported_tensors` in `tests/training/pytorch/test_module_state.py`.
