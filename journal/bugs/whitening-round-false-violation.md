# `check` rejected a run that ended after its whitening round

**Found by** a comparison of generated scenarios, and repeated on real processes. With `fedavgm`, `update_bits = 64` and whitening, a run with one round had
a false `wrong-server-step`.

**Cause.** The checker repeated the newest step, but the first round of a whitened model rescales its weights instead.

**Fix** (`checker/log/models.py`). Version 1 of a recipe with an `initial_scale` is not repeated if its optimizer has taken no step. It costs nothing.
`check` does not repeat the whitening itself, so that round's weights are unverified.

The first fix also exempted pretrained models, which must take a step. The independent review of the tests showed that with a seeded bug. The exemption now
requires that the round's own broadcast is not of a pretrained model.

**Tests.** The first two in `tests/cli/test_first_epoch.py`.
