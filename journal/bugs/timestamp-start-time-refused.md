# A pandas `Timestamp` was refused as `start_time`

## Symptom
The independent test of the clients suspected a regression of numeric-start-time-is-1970.md, but 0.3.0 refuses it too.

## Cause
msgspec does not convert a subclass of `datetime`.

## Fix
A `Timestamp` is converted to a `datetime` first. `NaT` is still refused.

## Cost
None.

## Test
`test_start_time_may_be_a_pandas_timestamp` in `tests/constellation/test_input_interpretation.py`.
