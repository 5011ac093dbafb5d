# A run was cached under a file version that it never read

## Symptom
The independent test of a researcher's workflow found it. A parameter file was edited during a run, and the old result
then passed for the new value.

## Cause
Files were hashed at the run's end.

## Fix
The audit hook hashes a file when it is opened, and again if its inode, size or change time differs. A run that saw two
contents is never reused. A failed open is recorded as an absent file, since creating an optional file changes a result
too. Hashing at the open would make every temporary file look deleted, so content that the run wrote itself is left out.

## Cost
Each process that opens a user's file reads it once more.

## Test
`test_file_counts_as_it_was_when_it_was_opened` and the two tests after it in `tests/experiments/test_read_files.py`.
