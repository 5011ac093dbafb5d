# The subdirectories of `unlabeled` became classes under `data.class_depth`

**Found by** the independent test of the fixes, with `unlabeled/scene_1` beside `train/Forest`.

**Cause.** Only the directory at the class level was compared with that name.

**Fix.** Its parents are compared too (`datasets/layout.py`). It costs nothing.

**Test.** `test_class_depth_skips_the_subdirectories_of_unlabelled_images` in `tests/datasets/test_directory_layouts.py`.
