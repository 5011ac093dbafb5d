# `resume` destroyed an edited model in `models/`

## Symptom
The independent test of recovery replaced `models/version-00001.safetensors` by a rename. `resume` put the committed version back,
and kept no copy.

## Cause
`_link_model` replaced every file that was not the hard link. The same held for the versions of format 1.

## Fix
A file whose hash differs from the committed one goes through `write_result`, which keeps it as `previous-N-NAME`. An unedited
copy, as after `cp -r`, is just linked again. Format 1 has no hash, so its tensors are compared.

## Cost
None.

## Test
`test_edited_version_is_kept_and_an_unedited_copy_is_not` in `tests/runs/test_lifecycle.py`.
