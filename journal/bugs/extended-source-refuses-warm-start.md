# A warm start was refused after images were added to its source

**Found by** the independent test of the fixes. With 1% to 100% more images, 1 to 3 of the model's 256 recorded training images were held out.

**Cause.** The split cuts each class by the rank of its hashes, so added images move its boundaries. Where the sample missed the overlap, the run was accepted and leaked.

**Fix.** A class's training images are one range of hashes. A model file records these ranges by class name. A warm start holds out no image in a range of
any model in its chain, if that record has the run's split settings and one of its sampled images is in the source. Other runs keep their split, as
does a warm start on the unchanged source or on an unrelated one. The check of the sample remains.

**Rejected.** A notice below some overlap would inflate the accuracies again. Reusing the old boundaries as they are would give a large source
the shares of a tiny one: a class of 3 images has a range of one hash.

**Cost.** 32 bytes per class and record in a model file of real images, so `model_sha256` changes for equal weights. Such a warm start decodes its source twice, and
holds out slightly fewer images than a cold start, with a notice. Cached data sets are rebuilt once.

**Files without ranges,** as 46d87a2 wrote them, still leaked where their sample missed the overlap. A new run now refuses one if the source shares sampled images with it,
but has another sample or, with equal tiles, other pixel statistics. A short run on the unchanged source adds the ranges. Estimating them was rejected: a safe margin
covers the whole validation split of a class of 100 images. See `test_file_without_ranges_is_refused_on_a_grown_source`.

**Left.** Only the sample is checked for an image whose class name has changed. A class is refused if no validation
or no test image remains.

**Test.** `test_warm_starts_on_a_growing_source_hold_out_no_training_image` and the three tests after it in `tests/training/models/test_initial_split.py`.
