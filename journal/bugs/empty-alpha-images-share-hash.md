# Images whose near-infrared band is 0 counted as one image in the split

## Symptom
The independent test of the clients found it. With `data.bands = [0, 1, 2]`, 90 distinct water images went to one split.

## Cause
The split hashes an image as the default settings read it. Those take an alpha band of 0 for transparency, which leaves
zeros. zero-nir-images-are-dropped.md kept these images, but did not change their hash.

## Fix
Such an image is hashed with all its bands as data. The default settings skip it, so it has no other hash to agree with.

## Cost
Those images are decoded once more before they are cached. Cached data sets are rebuilt.

## Test
`test_images_with_an_empty_infrared_band_are_distinct` in `tests/datasets/test_image_interpretation.py`.
