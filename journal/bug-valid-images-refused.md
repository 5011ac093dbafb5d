# 12-bit JPEG files and LERC files with an alpha band are refused

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** The first is "not a recognized image format", and the second is said to have NaN pixels.

**Cause.** Pillow decodes only 8-bit JPEG. GDAL stores a binary alpha band as a LERC mask, and `_refuse_lerc_masks`
takes every mask for NaN.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_12_bit_jpeg_is_read` and `test_lerc_file_with_an_alpha_band_is_read` in
`tests/known_issues/test_inputs.py`.
