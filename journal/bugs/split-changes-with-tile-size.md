# `data.tile_size` changed the training and test split

## Symptom
The independent test of the inputs found it. A sweep over the tile size compared accuracies on different test images.

## Cause
The split hashed each image after band selection and resizing.

## Fix
It hashes the image as the default settings prepare it. A run that an earlier release stored with other settings gets
`data.split_by_tile = true`, and so keeps its split.

## Other options
Hashing the source's own pixels is simpler, but would change the split of every data set, and with it every published
result.

## Cost
With another tile size or `data.bands`, the images are decoded twice before they are cached, and new runs have another
split than before.

## Test
`test_split_is_that_of_the_default_settings_unless_the_run_was_stored` in `tests/datasets/test_image_interpretation.py`.
