# A grid missed files that were opened in mode `r+`

## Symptom
The independent test of a researcher's workflow found it. `np.memmap` uses that mode by default, and a change of its
file did not repeat the run.

## Cause
Only `O_RDONLY` was recorded.

## Fix
Every mode but `O_WRONLY` is, unless the open truncates or creates the file.

## Cost
None.

## Test
`test_file_counts_in_every_mode_that_reads` in `tests/experiments/test_read_files.py`.
