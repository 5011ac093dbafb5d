# Truncated JPEG GeoTIFFs were padded and trained on

## Symptom
The independent test of the inputs found it. Files cut to three quarters were read with gray rows.

## Cause
libjpeg pads a short stream and only warns.

## Fix
Every full-size page's segments must end inside the file, whatever the compression.

## Cost
A stopped run on such images could not be resumed at first. It now [keeps the old reading](corrected-readers-strand-runs.md).

## Test
`test_truncated_jpeg_tiff_is_refused` in `tests/datasets/test_image_interpretation.py`.
