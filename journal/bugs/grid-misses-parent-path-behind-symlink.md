# A grid reused a run after `../floor.txt` changed behind a symbolic link

## Symptom
The independent test of the fixes found it. The result was stale.

## Cause
The recorder of opened files removed `..` as text, as in parent-path-behind-symlink.md.

## Fix
It uses `make_path_absolute` too.

## Cost
None.

## Test
`test_parent_path_behind_a_link_names_the_file_that_was_read` in `tests/experiments/test_read_files.py`.
