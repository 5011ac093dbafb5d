# Workbook rows with error values were skipped as comments

## Symptom
The independent test of the inputs found it. A fault schedule whose rows came from one failed formula had no faults.

## Cause
A row whose only cell starts with `#` was a comment, even if that cell was `#SPILL!` or the marker of an uncalculated
formula. A row that starts with a value such as `#1` was one too, and a workbook cannot quote it.

## Fix
One pattern decides what starts a comment, and it excludes error values. In a workbook, `#1` followed by other cells is
refused as ambiguous.

## Other options
Reading such a row as data would turn a commented-out `#gs0` into a satellite.

## Cost
A commented-out row of a workbook needs a space after its `#`.

## Test
`test_workbook_row_that_starts_with_a_number_sign_is_no_comment` in `tests/constellation/test_input_interpretation.py`.
