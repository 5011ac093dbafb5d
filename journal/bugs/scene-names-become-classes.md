# `Scene_1`, `Tile1` and timestamps with an offset became classes

**Found by** the independent test of the late fixes. `train_station/{Scene_1,Scene_2}` beside `forest` gave the classes `Scene_1` and `Scene_2`.

**Cause.** One use of the pattern of scenes kept the letter case, and that of timestamps had no fraction or offset.

**Fix.** Such a tree is refused as ambiguous. Started runs resume. Cached data sets are rebuilt once.

**Test.** `test_timestamps_and_dates_below_unrelated_names_are_ambiguous` in `tests/datasets/test_directory_layouts.py`.
