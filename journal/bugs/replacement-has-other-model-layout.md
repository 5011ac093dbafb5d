# An empty replacement host of a run of 0.3.0 joined with another flat vector

## Symptom
The independent test of the fixes found it, with a buffer behind a layer of zeros. The replacement's satellites raised
"expected a broadcast of 12990 bytes, got 12926", and the job ended with six silent satellites.

## Cause
A run of 0.3.0 keeps such buffers out of its flat vector. A host chose that layout from its own history, which a replacement lacks.

## Fix
After it has verified the log, a host compares its vector with the genesis entry's `parameter_count`. If that is smaller, the host
builds the job again with the old layout. Adding the layout to the job's hash would only have refused the replacement.

## Failed attempt
The first version changed nothing, because `inspect_payloads` did not yet return its callback's result.

## Cost
One more read of the log's first entry for a user's model, and a second build of the model on such a host.

## Test
`test_host_without_the_old_history_takes_the_layout_from_the_log` in `tests/compat/test_recorded_contacts.py`.
