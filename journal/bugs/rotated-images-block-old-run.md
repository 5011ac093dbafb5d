# A run of 0.2.0 on rotated images could not be resumed

**Found by** the independent list of promises. docs/cli.md says that `resume` works after an upgrade, but the changelog of 0.3.0 exempted runs on
images with an orientation tag. `resume` exited 2, because the source seemed to have changed.

**Cause.** 0.3.0 began to apply the tag, so the same files gave other tiles than those in the stores.

**Fix** (`base/legacy_readers.py`). A run that started in format 1 or 2 ignores the tag. The choice is part of the cache's key, since a run of format 3
on the same source needs the rotated images. It costs nothing. `predict` applies the tag, so train such a model again before you use it.

**Test.** `test_run_of_format_2_continues_without_its_orientation_tags` in `tests/compat/test_misread_inputs.py`, on a run that 0.2.0 recorded.
