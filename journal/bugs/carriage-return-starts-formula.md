# A carriage return in a name started a CSV row with a formula

## Symptom
The independent test of the clients found it. `predict --output` wrote the file name `tile<CR>=1+1.jpg` without quotes, so a reader
saw a second row that starts with a formula.

## Cause
Python 3.11's `csv` writer quotes a line break only if it is part of `lineterminator`, which was LF.

## Fix
`write_table`, which writes every table, formats rows with CRLF and replaces that terminator with LF. Quoting every cell, or
ending the rows with CRLF, would have changed every table.

## Cost
One Python call for each row.

## Test
`test_line_break_in_a_name_starts_no_row` in `tests/scenario/test_tables.py`.
