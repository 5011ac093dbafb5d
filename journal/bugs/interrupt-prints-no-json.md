# Ctrl-C under `--json` printed no object

## Symptom
The independent test of the operator's tools got exit status 130 and an empty standard output. An unknown option had the
same defect.

## Cause
Typer turns both into `SystemExit`, which `main` let pass.

## Fix
`main` prints the error object for both.

## Cost
None.

## Test
`test_interrupt_prints_an_error_object` and `test_usage_error_prints_an_error_object` in
`tests/results/test_run_readers.py`.
