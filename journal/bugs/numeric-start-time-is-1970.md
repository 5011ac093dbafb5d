# `start_time = 20270320` simulated 1970

## Symptom
The independent test of the inputs found it. The contacts were those of 1970-08-23.

## Cause
msgspec's lax mode reads a number, also a quoted one, as a Unix time.

## Fix
A time must start with a year and a hyphen.

## Other options
Reading `20270320` as a date would guess: a year or a Julian date looks alike.

## Cost
None.

## Test
`test_start_time_is_no_number` in `tests/constellation/test_input_interpretation.py`.
