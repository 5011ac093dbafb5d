# After a plateau, `on_progress` reported an older version

## Symptom
The independent test of the clients found it. The callback received the versions 291, 292 and 7.

## Cause
The last update took its version and accuracy from the summary, which after a plateau or divergence describes the best version.

## Fix
If the run missed its target, both come from the newest version in the log.

## Failed attempts
None.

## Cost
None.

## Test
`test_last_progress_update_after_a_plateau_has_the_newest_version` in `tests/api/test_functions.py`.
