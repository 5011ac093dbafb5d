# A sheet of notes made a workbook ambiguous

**Found by** a review of the suspected bugs.

**Symptom.** Label counts were refused, because "the sheets 'Sheet', 'Notes' all have the columns satellite".

**Cause.** That is the only required column. Notes have it if they mention the word, or if they start in column B, like a
pivot table without a name for its first column.

**Fix.** Among several such sheets, one with text beside its first column but no number does not count: it could not be
read as any of the tables.

**Other options.** Preferring the sheet that names the column would silently choose between two real tables.

**Cost.** Notes with a cell that is a number or a date are still refused as ambiguous.

**Test.** `test_sheet_of_notes_is_no_second_table` and `test_second_sheet_that_may_be_the_table_is_ambiguous` in
`tests/scenario/test_workbook.py`.
