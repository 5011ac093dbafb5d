# A warm start loaded the head's rows by index behind a frozen backbone

## Symptom
The independent test of the model fixes found it. With other classes than the file's, the bias was matched by name and
the weight was not. No error was raised.

## Cause
The probe that [finds the class axes](warm-start-rows-unmatched.md) runs before the file is loaded, and perturbed
only trainable weights. If a frozen, untrained backbone gives features near 0, a change of the head's weight changes no
logit. The weight counted as no class tensor, and rotating the bias alone passed the test of completeness. Features near
1e9 hid the bias in the same way.

## Fix
The probe perturbs frozen weights too. A slice without an effect is tried again with larger noise, up to 1e24.

## Not reproduced
A lead said that the bias is missed in timm's EfficientViT. `efficientvit_b0`, `b1` and `m0` with five classes gave the
right tensors before the fix, and `b0` and `b1` after it. The test has a module whose bias was missed.

## Cost
An unused tensor with an axis of the class count takes up to 20 forward passes instead of 4.

## Test
`test_class_rows_are_matched_at_any_feature_scale` in `tests/training/pytorch/test_module_state.py`.
