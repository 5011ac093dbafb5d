# A grid missed an environment variable that an imported module names

## Symptom
The independent test of a researcher's workflow found it. With the name in `constants.py` and `os.environ` in the
policy, a changed value did not repeat the run.

## Cause
Literals were taken only from files that contain `environ` or `getenv`.

## Fix
They are taken from all of the user's modules, also those imported dynamically. `_`, `PYTHONPATH` and the BLAS thread
counts are ignored, because they differ between the grid and its workers.

## Cost
A literal that happens to name a changed variable repeats the run.

## Test
`test_variable_counts_in_any_module_that_names_it` in `tests/experiments/test_read_files.py`.
