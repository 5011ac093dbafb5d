# `compare` counted a move table that a seed refuses as a missed target

**Found by** the independent test of the clients.

**Symptom.** A table that `plan` had saved for seed 0 is invalid for seeds 1 and 2. `compare` said "none wins", although the table was 26 times faster in the only pair that ran.

**Cause.** `read_target_counts` raised a plain `InputError`, which a grid takes for an infeasible seed, and ranks as a miss.

**Fix.** It raises `UnusableFileError`, as a mismatched calibration file does. The conclusion now rests on the one pair.

**Cost.** A sweep no longer marks the settings that its table does not fit as infeasible, but stops. A grid validates only the first seed of a setting
in advance, so a later seed's run is `failed` instead.

**Test.** `tests/experiments/test_move_tables.py`.
