# `resume` ended with a traceback on every host except host 0

## Symptom
The independent test of several hosts resumed a killed job. Hosts 1 and 2 ended with `KeyError: 'reached_target'` and exit 1.

## Cause
Those hosts have only a short summary. `launch` tested the host's index before it printed one, and `resume` did not. No test
asserted their exit status.

## Fix
`finish_run` handles the short summary for both commands.

## Cost
None.

## Test
`test_extension_replaces_each_inventory_and_every_host_exits_0` in `tests/end_to_end/host_faults/test_host_restarts.py`.
