# One added RGB image hid a warm start's split leak

**Found by** the independent test of the fixes to the sources. A model was trained on grayscale images with `data.bands = [1]`. A warm start on the same images plus one RGB image,
with another `data.split_seed`, was not refused, and reported an accuracy on images that the model had been trained on.

**Cause.** Beside an RGB image, a grayscale image is hashed with three bands. So all ids changed, and none matched the model file's record.

| Option | Finding |
|---|---|
| Always hash one form | It changes the split of existing sources, and older model files have either form. |
| Also keep the ids of the other form (chosen) | A record is compared with the form that matches it best, as the ids of format 8 already were. The split does not change. |

**Cost.** The first load hashes each grayscale image twice more, and the cache entry has 8 more bytes for each image.

**Test.** `test_grayscale_training_images_are_recognized_with_and_without_an_rgb_image`, for a source that gains or loses the image.
