# A text column set the decimal mark

## Symptom
The independent test of the inputs found it. With node ids such as `1.1`, a rate of `1,125` Gbps was read as 1,125 Gbps.

## Cause
The decimal mark came from the first unambiguous cell of any column but the notes, ids and skipped columns included.

## Fix
Only columns that are read as numbers count. Without evidence in them, the cell is refused as ambiguous. The first
version counted only the columns that a reader declares, and the property test of locales, which declares none, caught
that a column must also be evidence for itself.

## Cost
None.

## Test
`test_text_columns_do_not_set_the_decimal_mark` in `tests/constellation/test_input_interpretation.py`.
