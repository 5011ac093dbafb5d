# One formatted empty cell makes a workbook too large

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** A table of two rows with a bold, empty cell XFD3000 is refused, because its sheet "spans 3000 x 16384
cells".

**Cause.** `_format_sheet` counts empty cells towards its limit.

**Fix.** The empty cells at the end of each row, and the empty rows at the end of the sheet, are dropped first.

**Cost.** None.

**Test.** `test_distant_formatted_empty_cell_is_ignored` in `tests/scenario/test_workbook.py`.
