# After an upgrade, the same `launch` command refused its own job

## Symptom
The independent test of the fixes found it. With `data.bands`, the hosts reported a change of `data.split_by_tile`,
which the user had never set.

## Cause
The fix in split-changes-with-tile-size.md set that key when it read the stored scenario, but `launch` reads the
user's file.

## Fix
Every launch into a started directory takes the key from the stored scenario.

## Cost
An empty replacement host of such a job needs `--set data.split_by_tile=true`.

## Test
`test_repeated_command_keeps_the_stored_split` in `tests/compat/test_recorded_contacts.py`.
