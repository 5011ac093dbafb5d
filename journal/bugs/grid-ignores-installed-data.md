# A grid reused a run after a data file of the user's installed package had changed

## Symptom
The independent test of the clients suspected it from the code. A test of the record of read files confirmed it.

## Cause
The record omitted every installed file, because the fingerprint has each library's version. But of a package that the
scenario names, the fingerprint has only the modules.

## Fix
The record includes the files below the directory of such a package.

## Cost
Those files are hashed by every command. A library's data files still count only through its version.

## Test
`test_data_file_of_an_installed_package_counts_unless_it_is_a_library` in `tests/experiments/test_read_files.py`.
