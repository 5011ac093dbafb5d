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

## Why the open case stays
In `tests/known_issues/test_planning.py`, the ground reaches two satellites until 100 s and from 1,020 s on. Their only crosslink is open
from 600 to 700 s. Every plan that they can hold then was solved by 100 s, so it is at least 500 s old. The ground can keep the bound
only by never using that crosslink, which `test_transfer_waits_for_a_late_contact_if_no_newer_plan_can_arrive` forbids for the same
contacts. Meeting both would need satellites that solve for themselves while the ground leads.

## Cost
Such tiles move in a later round, or not before the target.

## Test
`test_transfer_does_not_wait_for_a_late_contact_that_a_newer_plan_can_use` in `tests/planning/test_slow_resources.py`, and the
opposite case after it.
