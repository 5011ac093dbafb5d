# Two of GDAL's no-data declarations are ignored

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** Pixels that `NODATA_VALUES` or the mask inside a JPEG file marks are read as data. GDAL masked 256 pixels,
and the product none.

**Cause.** `datasets/decoding.py` reads neither that metadata item nor the bytes after the JPEG stream.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_nodata_values_are_masked` and `test_mask_in_a_jpeg_file_is_applied` in
`tests/known_issues/test_inputs.py`.
