# `check` reported a violation after Ctrl-C during start-up

## Symptom
The independent test of the operator's commands interrupted a run before its first log entry, and got `log-malformed`. A
little earlier, it got a raw error for an absent file.

## Cause
Every empty log counted as malformed.

## Fix
An empty or absent log is a defect only if a summary, a model, a satellite's journal or the history shows that it had an
entry. Otherwise the verdict is `incomplete`. It is not `passed`, because no store can be verified without the Genesis.

## Wrong guess
`progress.json` looked like a witness too, but a warning about a host writes it before the Genesis.

## Cost
None.

## Test
`test_empty_log_is_a_violation_only_after_the_run_began` in `tests/checker/test_verdicts.py`.
