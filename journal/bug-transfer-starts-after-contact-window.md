# A transfer started 927 s after its solve

## Symptom
The independent test of the known issues found it, with `full` beside ground-led rounds of 1,024 s.

## Cause
A hop must start within 230 s of its epoch, but the limit yielded whenever it left nothing to move, on the assumption that no
newer plan could arrive. In the fifth epoch all remaining routes waited for contacts after 890 s, between satellites that the
ground reached.

## Fix
The limit no longer yields for a contact that opens later if the leader reaches both of its satellites when the limit expires. A
later solve serves those tiles. The largest age is now 230 s.

The limit still yields for satellites out of reach, for a plan that itself takes longer to arrive, and for a link that the model
occupies. Without that, a fleet with one station or a slow uplink might never move a tile. So 240 s is no bound there.

## Cost
Such tiles move in a later round, or not before the target.

## Test
`test_transfer_does_not_wait_for_a_late_contact_that_a_newer_plan_can_use` in `tests/planning/test_slow_resources.py`, and the
opposite case after it.
