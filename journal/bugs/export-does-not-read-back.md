# Some exported contact plans did not read back

## Symptom
The independent test of the inputs found it. An export to `.xlsx` wrote CSV text, and a full-duplex plan was refused as
one-way.

## Cause
The guard against a workbook's suffix saw only the temporary file. And each direction is merged separately, so the two
had different times where only one rate changed.

## Fix
The guard applies to the name that the user gave, for every command. The export splits each contact at the times of the
opposite direction.

## Cost
None.

## Test
`test_text_is_not_written_under_the_name_of_a_workbook` and `test_rate_that_changes_in_one_direction_is_exported` in
`tests/constellation/test_input_interpretation.py`.
