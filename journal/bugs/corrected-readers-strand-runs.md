# Corrected readers made runs of 0.3.0 impossible to resume

**Found by** a review of the fixes of the image and table readers.

**Symptom.** A run that 0.3.0 stopped had a ground node named `NA`, and WhiteIsZero images of two bit depths. `status`,
`check` and `open_run` worked, and `report` omitted the predicted baselines. `resume` and `resume --finish` exited 2,
although no input had changed.

**Cause.** Both read the inputs again. The corrected readers refused them, or gave other tiles, nodes and splits than those
in the run's stores and log.

**Fix.** `base/legacy_readers.py` has a switch, under which the corrected readers of images, zips, tables and ION plans
behave as in 0.3.0. `resume`, `launch` and `report` set it if the history shows that the run started before format 4. It is
part of the cache key. The inputs' hashes are still compared. This replaces the renaming of
[garbled classes](stored-zip-run-is-not-resumable.md) after loading.

**Other options.** Continuing on the corrected images would mix two readings in one model, and move training images into
the test split, which depends on the pixels. That also rules out `--finish` without the old reading, since it measures the
test accuracy. A scenario key would change the job id of every stored run, and so lock out replacement hosts.

**Verification.** Under the switch, 3,552 image files and arrays with fill values gave the samples, masks and declared
scales of 0.3.0, except that some files which it refused are read.

**Cost.** Such a run stays on its misread tiles, while `predict` reads images correctly, so train its model again. An empty
replacement host reads the inputs correctly, and cannot join it.

**Test.** `tests/compat/test_misread_inputs.py`, on a run that 0.3.0 stored, and
`tests/datasets/test_legacy_readers.py`.
