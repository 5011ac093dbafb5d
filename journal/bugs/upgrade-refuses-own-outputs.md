# After the upgrade, `report`, `plan` and `predict` refused their own files

## Symptom
The independent test of the clients found it. Each exited 2 on an unedited file of 0.3.0. It was the recorded cost of
[the protection of runs' results](report-follows-symlink.md).

## Cause
A marker now names its command. Those of 0.3.0 name none, like those of the results of runs and grids.

## Fix
A marker without a command also suffices if the file is of the command's own kind. For `plan` and `predict` it must have
their header. For `report` it must lie in `STEM-files/`, which is refused if it is a run or a grid.

## Other options and wrong guesses
The first version only withheld the new rule from a `STEM-files/` that is a run. Its test failed: an exported `rounds.csv`
equals the run's, so that one has a marker of `report` too. Hence the refusal of the directory.

## Cost
An unedited copy of a run's table that a user puts into `STEM-files/` under an exported name is replaced.

## Test
`test_output_of_the_previous_release_is_replaced_unless_edited` and
`test_report_does_not_overwrite_a_run_in_its_export_directory` in `tests/report/test_received_run.py`.
