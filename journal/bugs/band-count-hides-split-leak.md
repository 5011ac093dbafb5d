# A change of the band count hid a warm start's split leak

**Found by** the independent test of the clients, after [the fix for an added RGB image](rgb-image-hides-split-leak.md). A warm start tested on 27 of 40 images that its model had been trained on, once one RGB image joined
images whose fourth band held data. It was 28 of 40 once grayscale images were saved as RGB.

**Cause.** An image's id follows from the bands that the whole source has by default. The earlier fix kept an alternative only for images with one band.

**Fix.** Both decisions of a source now have their alternative: an image with three equal bands also has the id of one band, and an image with alpha has ids with and without it.
Ids from `data.bands` were rejected, since they would miss a leak between two jobs with different bands.

**Cost.** The first load decodes a source with alpha bands once more.

**Test.** `test_training_images_are_recognized_with_another_band_count`, in both directions.
