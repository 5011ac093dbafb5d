# `check` passed a truncated file in `models/`

## Symptom
The independent test of the operator's tools copied a run without hard links and truncated a version.

## Cause
`check` read only `tensors/`, to which the files in `models/` are normally linked.

## Fix
In a finished run, each file in `models/` that is no such link must have its version's hash, and the versions up to the
result must exist. A stopped run writes them again when it is resumed.

## Cost
In a copy, each model is read twice. An edited or deleted version is now `tensor-file-lost`.

## Test
`test_damaged_file_in_models_fails` in `tests/checker/test_verdicts.py`.
