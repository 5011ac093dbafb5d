# A merged title over a pivot table of two classes was refused

## Symptom
The independent test of the clients suspected it.

## Cause
A pivot table's header must have more names than the line above. The marker of xlsx-merged-cells.md counted as the
title's second name.

## Fix
Markers do not count as names.

## Cost
None.

## Test
`test_merged_title_over_a_pivot_table_of_two_classes_is_skipped` in `tests/constellation/test_input_interpretation.py`.
