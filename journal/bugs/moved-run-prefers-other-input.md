# A moved run was refused because of an unrelated file

## Symptom
The independent test of recovery moved a run beside another project's `faults.csv`. `resume` asked to undo the changes
to that file.

## Cause
Each path became its first candidate that existed, whatever its content. The import directories had the same mistake.

## Fix
Among several candidates, the first with the recorded hash wins. The import directories take the order that gives the
recorded modules. A run that has not moved still refuses an edited input.

## Cost
With two candidates for the images, they are loaded to be hashed. If a project is copied and the copy's input edited,
the run continues with the intact original, and is not refused.

## Test
`test_moved_run_ignores_unrelated_files_with_the_names_of_its_own` in `tests/jobs/test_input_identity.py`.
