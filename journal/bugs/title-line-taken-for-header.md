# The title line `Satellite,Dove` was taken for the header

## Symptom
The independent test of the clients found it. A valid table of label counts was refused.

## Cause
The header was the first line with a `satellite` cell and another name.

## Fix
Such a line is a title if the next line that is not empty is a wider header.

## Other options
Taking the widest header among the first 50 lines would silently drop the rows above a wider, concatenated table.

## Cost
None.

## Test
`test_title_that_starts_with_satellite_is_no_header` in `tests/datasets/test_image_interpretation.py`.
