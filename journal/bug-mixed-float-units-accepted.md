# Floating-point images in different units are mixed

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** A source whose float32 images differ 10,000-fold in scale loads without an error.

**Cause.** `require_common_scale` compares only the integer images with the floating-point ones.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_float_images_in_different_units_are_refused` in
`tests/known_issues/test_inputs.py`.
