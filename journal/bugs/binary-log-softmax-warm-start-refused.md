# A warm start with two classes and a log-softmax was refused

## Symptom
The independent test of the model fixes found it. The error said that the last layer has no row for each class.

## Cause
The probe removed the shift of a log-softmax by subtracting another class's change. With two classes that leaves one
value, so every axis of length 2 passed as a class axis, and rotating them all did not swap the logits.

## Fix
The probe records the input of the final `softmax`, `log_softmax` or `logsumexp`, and uses it as the logits.

## Cost
PyTorch does not report calls inside TorchScript, so such a module with two classes can still be refused.

## Test
`test_two_normalized_classes_are_matched_by_name` in `tests/training/pytorch/test_module_state.py`.
