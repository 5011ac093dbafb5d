# Non-ASCII class names in a zip were garbled

## Symptom
The independent test of the inputs found it. `Forêt` became `For├¬t`.

## Cause
Info-ZIP stores a name's own bytes without the UTF-8 flag, and Python then decodes them as CP437.

## Fix
A name from a Unix archiver is decoded as a directory's would be.

## Cost
A stored run keeps its garbled names (stored-zip-run-is-not-resumable.md).

## Test
`test_unix_zip_without_the_utf_8_flag_keeps_its_names` in `tests/datasets/test_image_interpretation.py`.
