# Concatenated tables and two-line notes were refused

## Symptom
The independent test of the inputs found it. A second byte order mark hid a repeated header, and a note's second line
that starts with `#` ended the file.

## Cause
Only the first mark was removed, and comments were blanked without regard to quotes.

## Fix
A mark at the start of any line is removed, and a line is a comment only where the CSV reader is between rows.

## Cost
None.

## Test
`test_concatenated_tables_and_notes_of_two_lines` in `tests/constellation/test_input_interpretation.py`.
