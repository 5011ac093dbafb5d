# A kept grid run mixed a new summary with an old log

## Symptom
The independent test of a researcher's workflow found it. `results.csv` said 1,280 moved tiles, `open_run` said 320, and
`check` said `violated`.

## Cause
A repeated run's pruned files were moved into the earlier run's directory, whose log then passed for that of the new
run.

## Fix
An outdated run leaves its directory first (grid-rerun-loses-rows.md). Only `--keep-runs` still fills an existing
directory, for an equal run. It moves the log last, because the log marks the run as kept.

## Cost
None.

## Test
`test_outdated_run_moves_to_the_archive_and_shares_no_file_with_the_new_one` in
`tests/experiments/test_grid_results.py`.
