# Some TIFF color spaces were garbled or inverted

## Symptom
The independent test of the inputs found it. Three plain JPEG bands of 40, 120 and 200 were read as 142, 0 and 27.
Planar JPEG was refused, and WhiteIsZero was a negative.

## Cause
tifffile lets libjpeg convert three components from YCbCr, asks for RGB from one-component planes, and returns stored
values for WhiteIsZero.

## Fix
The page's photometric value is set so that the decoder converts nothing, and WhiteIsZero is inverted. An older test
expected the stored values of such a file, as GDAL's band reader gives them. The manual promises what a viewer shows, so
it now expects their exact complement.

## Cost
A stopped run on such images could not be resumed at first. It now [keeps the old reading](corrected-readers-strand-runs.md).

## Test
`test_jpeg_tiff_of_plain_bands_has_the_values_of_gdal` and `test_min_is_white_tiff_is_read_as_a_viewer_shows_it` in
`tests/datasets/test_image_interpretation.py`.
