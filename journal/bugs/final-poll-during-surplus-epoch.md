# After a lease, no poll was answered

## Symptom
The independent test of the leader in orbit found it. With rounds of 736 s, a job ended with 200 tiles missing, none restored,
and all six healthy satellites in `silent_satellites`.

## Cause
The leader confirms the stop at once, but its surplus epoch occupies the satellites until its deadline. They refused every poll of
the 300 s that the polling lasted.

## Fix
The polling no longer has that limit ([restoration-abandoned-after-300-s.md](restoration-abandoned-after-300-s.md)). A satellite
that falls silent during the polling is awaited too, which matters without an archive, where only some are awaited at first.

Delaying the confirmation to the deadline would save the refused polls, but not if the confirmation is lost.

## Cost
The refused polls are charged to `restoration_energy_wh`. In the case above, the restoration ends 1,397 s after the target.

## Test
`test_polling_outlasts_a_surplus_epoch_in_orbit` in `tests/protocol/ground/test_final_polling.py`.

The ground now does wait for that deadline: [first-restoration-epoch-refused.md](first-restoration-epoch-refused.md).
