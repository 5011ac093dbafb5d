# `check` rejected a run that ended after its whitening round

**Found by** a comparison of generated scenarios, and repeated on real processes. With `fedavgm`, `update_bits = 64` and whitening, a run with one round had
a false `wrong-server-step`.

**Cause.** The checker repeated the newest step, but the first round of a whitened model rescales its weights instead.

**Fix** (`checker/models.py`). Version 1 of a recipe with an `initial_scale` is not repeated if its optimizer has taken no step. It costs nothing.

**Test.** `test_check_accepts_a_run_that_ends_after_its_whitening_round` in `tests/cli/test_first_epoch.py`.
