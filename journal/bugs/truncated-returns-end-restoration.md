# A report with a truncated list of recovered tiles counted as complete

## Symptom
The independent test of the fixes found it by reading. No real run has shown it.

## Cause
`truncate_reports` shortened `reclaimed` without setting `has_more_losses`. After the target, the job could therefore stop awaiting an
owner that had more tiles to return, and finish with recoverable tiles missing.

## Fix
A truncated `reclaimed` marks the report incomplete, like `lost` and `unlisted_copies`.

## Cost
Releases that rest on that satellite's report wait until its report is complete.

## Test
`tests/protocol/ground/test_final_polling.py`.
