# A grid reused its runs after the factory's backbone file had changed

**Found by** the independent test of the clients, from reading.

**Cause.** A grid records the files that Python opens, but safetensors opens them in native code.

**Fix.** While a factory runs, each file that safetensors opens is also opened in Python.

**Cost.** One hash of the file for each run, and for each reuse.

**Test.** `tests/experiments/test_backbone_files.py`.

**Leads of the same test that remain.** `ground_training_s` derives a sample's arithmetic from `training.flops` and `training.tiles_per_s`, whatever an overrides table says.
After an extension, the summary keeps the forecast from the run's start. A top-level TorchScript module is refused with PyTorch's own error. None was followed up.
