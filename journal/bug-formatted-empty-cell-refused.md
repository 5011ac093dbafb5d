# One formatted empty cell makes a workbook too large

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** A table of two rows with a bold, empty cell XFD3000 is refused, because its sheet "spans 3000 x 16384
cells".

**Cause.** `_format_sheet` counts empty cells towards its limit.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_workbook_with_a_distant_formatted_empty_cell_is_read` in
`tests/known_issues/test_inputs.py`.
