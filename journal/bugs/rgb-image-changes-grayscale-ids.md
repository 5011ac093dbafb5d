# One RGB image hides that a warm start was trained on the test images

## Symptom
The independent test of the fixes to the splits found it, also in commit 1e7ce313. A model is trained on 300 grayscale images with `data.bands = [1]`. A warm start on the
same images and one RGB image, with another `data.split_seed`, runs. With an added grayscale image it is refused.

## Cause (read)
`hash_sources` hashes every grayscale image in its three-band form once the source has an RGB image. All ids change, so none matches the model's record.

## State
Open, and no fix was tried yet. An id should follow from its image alone, and a model file of an earlier format must be compared with both forms.

## Test
`test_training_images_are_recognized_beside_an_added_image` in `tests/known_issues/test_warm_start_split.py` is expected to fail.
