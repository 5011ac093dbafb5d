# A briefly full cache disk marked a setting `infeasible` permanently

## Symptom
The independent test of a researcher's workflow found it. The cell's reason was "No space left on device", and later
commands reused that verdict.

## Cause
A full disk was an `InputError`, like a value out of range, and an infeasible record never became outdated.

## Fix
Refusals of the machine are a `ResourceError`, which stops the grid with exit 2. An infeasible record is never reused,
so any other transient cause lasts for one command only.

## Cost
Every command validates the infeasible cells again.

## Test
`test_unwritable_cache_is_no_infeasibility` in `tests/experiments/test_grid_results.py`.
