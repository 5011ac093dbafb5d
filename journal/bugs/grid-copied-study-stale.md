# A copied study reused runs after its parameter file changed

## Symptom
The independent test of a researcher's workflow found it. The copy's `floor.txt` went from 5 to 20, and the result for 5
was reused.

## Cause
The record held absolute paths, so the original study's file was verified.

## Fix
The record also holds the working directory and each module's directory. A path is mapped from each of these to its
present counterpart. Every candidate that exists must be unchanged, and one must exist.

## Other options
Recording only relative paths fails if the code has a literal absolute path. An audit hook cannot tell that from a path
built from `__file__`, so both count.

## Cost
An edit of the original study repeats the runs of its copy too.

## Test
`test_copied_project_is_compared_with_its_own_files` in `tests/experiments/test_read_files.py`.
