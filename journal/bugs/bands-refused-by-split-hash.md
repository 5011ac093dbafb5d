# Valid `data.bands` were refused with an index that the user never chose

## Symptom
The independent test of the fixes found it. A mix of RGB and RGB+NIR files failed with "selects index 3".

## Cause
The hash for the split selected four bands in every image, as a sample had suggested.

## Fix
It takes the bands that each image has.

## Cost
None.

## Test
`test_visible_bands_beside_an_empty_or_absent_infrared_band_are_used` in `tests/datasets/test_image_interpretation.py`.
