# Images with mixed bit depths or offsets were accepted

## Symptom
The independent test of the inputs found it. 12-bit and 16-bit images shared one scale, as did JPEG 2000 files with and
without Sentinel-2's offset.

## Cause
Only 8-bit against wider samples was compared, and only the no-data value was read from `.aux.xml`.

## Fix
Each decoder reports the stated bit depth, and the sidecar's scale and offset count like a GeoTIFF's. `.npy` arrays
state no depth, since their type says nothing about the sensor.

## Cost
Such a source must be converted. A stopped run on it
[keeps the old reading](corrected-readers-strand-runs.md).

## Test
`test_mixed_depths_and_offsets_are_refused` in `tests/datasets/test_image_interpretation.py`.
