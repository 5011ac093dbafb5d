# Merged cells of a workbook were read as 0

## Symptom
An independent test found it. A label count merged over 16 rows gave 14,500 tiles instead of 16,000.

## Cause
Only the first cell of a merged range holds the value, and an empty count is 0.

## Fix
The covered cells get a marker, which is refused with the range if a reader uses the column. Merged titles, comments and
total labels remain harmless. openpyxl's read-only mode lists no merged ranges, so they come from the sheet's XML; its
normal mode would create an object for every covered cell.

## Other options
Copying the value into each cell guesses that it is not their sum.

## Cost
The sheet's XML is parsed once more.

## Test
`test_merged_cells_are_refused_with_their_range` in `tests/constellation/test_input_interpretation.py`.
