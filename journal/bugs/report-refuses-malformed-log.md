# `report` wrote no page for a run with `log-malformed`

## Symptom
The independent test of the checker found it. It exited 2, although the manual promises a page whatever the verdict.

## Cause
The page needs the whole log, and read it before it looked at the check.

## Fix
If the records cannot be read, the page has the cause and the check's findings.

## Cost
None.

## Test
`test_run_with_a_malformed_log_gets_a_page_with_the_violation` in `tests/report/test_received_run.py`.
