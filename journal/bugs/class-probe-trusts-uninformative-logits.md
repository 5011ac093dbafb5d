# A warm start kept the file's class rows if the probe's logits were NaN or constant

## Symptom
The independent test of the fixes found it. With other classes than the file's, each class started from another's row, with
no refusal: accuracy 0.15 against 0.95. One module divided by the root of a frozen variance. In another, all four units of a
ReLU layer were inactive under the initial weights (11 of 200 seeds), and only the bias was permuted.

## Cause
The probe adds noise to the weights, which made the variance negative. `are_logits_close` maps NaN to 0, so permuting nothing
counted as complete. Features of 0 hide the last weight in the same way.

## Fix
A probe with non-finite or zero logits is discarded. Until the logits differ between images, the probe is repeated, up to 18
times: without noise on frozen parameters, with positive vectors, and with random signs in the matrices. If none is usable,
other classes exit 2.

## Other options
Always adding the last trainable layer is wrong if the classifier is frozen. Probing with the file's weights does not help if
the probe's noise images leave its units inactive. Neither was built.

## Cost
More forward passes at the start, only for such modules. The probe remains a sample: an inactive branch beside an active one
is still not seen.

## Test
`test_class_rows_are_matched_after_an_uninformative_probe` in `tests/training/pytorch/test_module_state.py`.
