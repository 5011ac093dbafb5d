# A run of 0.3.0 on a Unix zip with a non-ASCII class could not be resumed

## Symptom
The independent test of the fixes found it. `resume` said that the unchanged zip had changed.

## Cause
The fix in bug-zip-class-names-garbled.md changed the class names, which the data set's hash covers.

## Fix
A run of format 3 or earlier keeps the garbled names if they give its recorded hash.

## Cost
It is still refused if the correct names sort in another order, or if a table or key names a garbled class.

## Test
`test_stored_run_keeps_class_names_that_were_decoded_as_cp437` in `tests/compatibility/test_recorded_contacts.py`.
