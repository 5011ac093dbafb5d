# A class named `test_site` was taken for a split

**Found by** a review of the directory layouts, as a lead about regions. A region of that name beside others is refused as ambiguous, and is read with `data.class_depth = 2`.

**Symptom.** `test_site/2020`, `test_site/2021` and `forest` gave the classes 2020 and 2021. A notice listed the images of `forest` as skipped.

**Cause.** A level counts as one of splits if half of its names have a split's word and subdirectories, even if those are dates.

**Fix.** A new run is refused as ambiguous if that reading skips a directory and yields only dates or numbered scenes. Reading the tree differently would change the data of stored runs.

**Cost.** Such a source needs `data.class_depth`.

**A gap in the first fix.** Resuming a stored run of such a source cached its reading, which a new run then got too. A started run now writes
an entry of its own (`test_started_run_does_not_cache_an_ambiguous_tree_for_new_runs`).

**Test.** `test_dates_below_a_class_with_a_split_word_do_not_become_classes` in `tests/datasets/test_directory_layouts.py`.

**Two variants,** found by the test of the fix. Timestamps now count as dates. Dates are also refused as classes if the supposed splits differ in their other words, as
`train_station` and `test_site` do. `train/2020` beside `test/2020` is read as before (`test_timestamps_and_dates_below_unrelated_names_are_ambiguous`).
