# An assignment to `parameter.data` detached a layer from training

## Symptom
The independent test of the clients found it. With a max-norm layer, the validation accuracy was 0.00 and the test
accuracy 1.00.

## Cause
The assignment replaced the view of the flat vector with a copy, so each process kept the weights of its first request.

## Fix
After each pass, a parameter whose address has changed is copied back and bound again, as buffers already were. A
refusal at start-up would miss an assignment under a condition. A forward pass that replaces the `Parameter` object is
refused.

## Cost
One comparison of addresses per parameter and pass.

## Test
`test_a_layer_that_assigns_its_data_trains_as_a_plain_layer` in `tests/training/pytorch/test_module_state.py`.
