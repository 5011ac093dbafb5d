# An NPZ's limits were checked only after it was loaded

## Symptom
The independent test of the inputs found it. A file with 300 bands was refused at 1,317 MB of memory, and an unused
object array made a valid file fail.

## Cause
All arrays were loaded first.

## Fix
The headers are checked first, and only the arrays in use are loaded. The same file is refused at 91 MB.

## Cost
None.

## Test
`test_npz_limits_are_checked_from_the_header` and `test_unused_npz_array_is_not_read` in
`tests/datasets/test_image_interpretation.py`.
