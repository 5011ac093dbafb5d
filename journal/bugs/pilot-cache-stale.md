# The pilot cache returned another model's calibration

## Symptom
The independent test of a researcher's workflow found it. A model that reads its width from a file was planned with the
pilot of the earlier width: 95.0 s instead of 10.6 s.

## Cause
The key covered the modules' source, but not what they read.

## Fix
The pilot of a user's model or algorithm is not cached, like the forecast of a user's policy. It is deterministic, so
all policies still get the same one.

## Other options
The layout and the initial weights in the key would miss a dropout rate. The grid's recorder would miss what the module
read at import, which precedes the pilot.

## Cost
Every `plan` and run of a user's model with up to a million parameters trains its pilot again. `calibrate` writes a file
that replaces the pilot.

## Test
`test_pilot_follows_a_file_that_the_model_reads` in `tests/experiments/test_read_files.py`.
