# Open: a warm start is refused after images were added to its source

**Found by** the independent test of the fixes. With 1% to 100% more images, 1 to 3 of the model's 256 recorded training images were held out.

**Cause.** The split cuts each class by rank, so added images move its boundaries. The refusal of any overlap is new in 0.4.0.

**Not fixed.** A notice below some overlap was rejected, since the accuracies would again be inflated. The refusal stays for the same reason.
A model could record the hash boundaries of its split for the run to reuse. That was not attempted.

**Test.** `test_warm_start_accepts_a_source_with_added_images` in `tests/known_issues/test_warm_start_split.py`, an expected failure.
