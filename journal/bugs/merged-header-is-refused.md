# A workbook with a header merged over two rows was refused

## Symptom
The independent test of the fixes found it. Release 0.3.0 read it.

## Cause
The markers of xlsx-merged-cells.md turned an empty row into a data row.

## Fix
Empty rows get no markers.

## Cost
None.

## Test
`test_merge_over_an_empty_row_is_skipped` in `tests/constellation/test_input_interpretation.py`.
