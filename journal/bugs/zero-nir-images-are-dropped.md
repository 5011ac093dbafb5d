# With `data.bands = [0, 1, 2]`, images whose near-infrared band is 0 were dropped

## Symptom
The independent test of the fixes found it. Seven of ten water tiles were skipped as no-data.

## Cause
GDAL tags a fourth 8-bit band as alpha, and the fix in transparent-image-is-trained-on.md took an alpha of 0 for
transparency. Explicit bands bypass the data set's test of that band.

## Fix
With explicit bands, such an image is transparent only if its other bands are uniform.

## Cost
None.

## Test
`test_visible_bands_beside_an_empty_or_absent_infrared_band_are_used` in `tests/datasets/test_image_interpretation.py`.
