# Columns of sunlight, fault and OMM tables were skipped without a notice

## Symptom
The independent test of the inputs found it. An `enabled` column of a fault schedule, and a drag column headed `B*`,
were ignored in silence.

## Cause
Only the reader of contact tables listed its unknown columns.

## Fix
The table lists them for every reader. A drag term under another name is refused, since skipping it changes the orbit.

## Other options
Refusing every unknown column would refuse exports with a harmless duration column, and the stored runs that use them.

## Cost
None.

## Test
`test_skipped_column_is_named` and `test_drag_column_under_another_name_is_refused` in
`tests/constellation/test_input_interpretation.py`.
