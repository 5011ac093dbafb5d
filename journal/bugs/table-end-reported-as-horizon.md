# The end of a table was reported as the horizon

## Symptom
The independent tests of the settings and of the inputs found it. A job whose table ended at 30 s had the outcome
`horizon`. With a sunlight table, `check` also reported a false P4 violation at 86,400 s.

## Cause
The final report had no contact left, so the ground waited until the horizon and logged its revocation there. The
checker integrates up to the last entry, and counts the time after the table as eclipse.

## Fix
The ground revokes a lease when the tables have no further downlink. Its own planner then gives the same reason as under
a ground leader.

## Cost
None.

## Test
`test_lease_ends_with_the_last_downlink_of_a_table` in `tests/protocol/orbit/test_job_end.py`.
