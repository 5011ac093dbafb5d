# `predict` classified reflectances with a 0.3.0 model of digital numbers

**Found by** the review of the fixes: a replaced test had lost its models without recorded levels. One of its three cases failed when it was restored.

**Cause.** For such a model, the bottom of its range stands for the darkest images. Black pixels make that 0, so no image was too dark.

**Fix.** If the range is from 0 to over 255, floating-point images that peak below 2.55 are refused (`datasets/images.py`).

**Cost.** That also refuses very dark floating-point images that are in the unit of such a model. They scale to at most 1% of its range.

**Test.** `test_model_with_only_a_range_from_zero_refuses_another_unit` in `tests/datasets/test_prediction_units.py`.
