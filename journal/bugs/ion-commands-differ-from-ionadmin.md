# ION contacts after `q` were read, and `@ 0` was refused

## Symptom
The independent test of the inputs found it. ionadmin stops at `q`, and takes `@ 0` for the current time.

## Cause
`q` was listed as a command without effect, and `0` was no time.

## Fix
Reading stops at `q`, with a notice for later commands. `@ 0` resets the reference to mission time 0.

## Cost
None.

## Test
`test_ion_times` in `tests/constellation/test_input_interpretation.py`.
