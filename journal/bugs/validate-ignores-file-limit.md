# `validate` ignored the limit of open files

## Symptom
The independent test of the operator's tools set `ulimit -Hn 400`. `validate` reported no shortfall, and `run` refused
to start.

## Cause
Only `bind_host` read the limit.

## Fix
Both call `describe_descriptor_shortfall`. Its message also named one satellite too many.

## Cost
None.

## Test
`test_validate_reports_a_limit_of_open_files_under_which_run_refuses` in `tests/results/test_run_readers.py`.
