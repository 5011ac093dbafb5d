# The reason of a missed target understated the time without a round

## Symptom
It showed during the fix of a hang with a slow uplink. A job whose lease never reached its holder ran to a horizon of 120 s, and
reported "No round committed in the last 1 s".

## Cause
The interval ended at the last commit. Under a lease, the ground can wait until the horizon without one.

## Fix
If the job ends at the horizon with an open lease, the interval ends at the horizon. `mission_time_s` remains the time of the last commit.

## Test
`test_reason_counts_the_time_of_an_open_lease_without_a_round` in `tests/runs/test_lifecycle.py`.
