# A stop at the start made `resume` continue with empty batteries

## Symptom
The independent test of the disks interrupted a job of 200 satellites just after the log's first entry. After `resume` it had
another model, at 9.3 or 56.4 s instead of 7.9 s.

## Cause
Each satellite wrote its own initial gauge when it started, and only if the log had been empty. The first entry did not wait for
that. A satellite without a gauge assumes that it has no spare energy.

## Fix
The launcher writes all gauges in one durable file while it provisions the stores, before any coordinator starts.

## Cost
One synced file per start.

## Test
`test_all_gauges_are_durable_before_the_first_entry` in `tests/runs/test_durability.py`, and the stop after `Genesis` in
`tests/end_to_end/process_faults/test_stop_points.py`.
