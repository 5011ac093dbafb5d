# One kill in a leader's first epoch ended a job with a budget

## Symptom
The independent test of the leases found it. The job exited 3 with 0 rounds and 0 of 100,000 Wh.

## Cause
The `Succession` was not saved yet, so the journaled plan did not extend the replica. The leader took that for an old
disk, and dropped the lease.

## Fix
That guess is gone. The leader charges undone plans
([restarted-leader-forgets-epoch.md](restarted-leader-forgets-epoch.md)), and its gauge shows whether a bundle
has left since its disk was written ([stale-relay-spends-budget-again.md](stale-relay-spends-budget-again.md)).

## Cost
None.

## Test
`test_restarted_leader_keeps_its_lease_and_charges_every_plan` in `tests/protocol/orbit/test_budget.py`.
