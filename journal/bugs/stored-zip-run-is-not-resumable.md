# A run of 0.3.0 on a Unix zip with a non-ASCII class could not be resumed

## Symptom
The independent test of the fixes found it. `resume` said that the unchanged zip had changed.

## Cause
The fix in zip-class-names-garbled.md changed the class names, which the data set's hash covers.

## Fix
A run of format 3 or earlier first got the garbled names back after loading, if they gave its recorded hash. That failed if
the correct names sort in another order, or if a table or key names a garbled class. It now
[keeps the old reading](corrected-readers-strand-runs.md) of the zip.

## Cost
None.

## Test
`test_names_in_a_unix_zip_are_decoded_as_cp437` in `tests/datasets/test_legacy_readers.py`, and for the whole `resume`
`test_stored_run_keeps_class_names_that_were_decoded_as_cp437` in `tests/compat/test_misread_inputs.py`.
