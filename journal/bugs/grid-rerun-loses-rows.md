# A repeated run destroyed the earlier results

## Symptom
The independent test of a researcher's workflow found it. After a change of an environment variable or of a file that
the policy reads, the same command replaced the run and its row, and wrote no `previous-N/`.

## Cause
The decision to archive compared run ids. Variables and opened files are known only after a run, so they are not in its
id.

## Fix
Before any run starts, each outdated run moves to `previous-N/runs/`, together with the tables and the manifest
(`experiments/archive.py`).

## Other options
Archiving only the tables would keep the row, but lose the model and the curve behind it.

## Cost
An outdated run keeps its disk space until the user deletes it.

## Test
`test_outdated_run_moves_to_the_archive_and_shares_no_file_with_the_new_one` in
`tests/experiments/test_grid_results.py`.
