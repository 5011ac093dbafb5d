# An uncalculated formula with a non-zero saved value was accepted

## Symptom
An independent test found it. `=B2*2` with the stale value 7 gave 7 tiles, where Excel shows 200.

## Cause
Under `fullCalcOnLoad`, only a saved 0 counted as a placeholder.

## Fix
Under that flag, which tells Excel to discard all saved values, every formula that is read is refused.

## Cost
A workbook whose writer saved correct values under that flag must be saved once in a spreadsheet program.

## Test
`test_saved_value_is_refused_if_the_workbook_asks_for_a_calculation` in `tests/constellation/test_input_interpretation.py`.
