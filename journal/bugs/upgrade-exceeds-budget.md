# An upgrade in a lease's first epoch counted that epoch twice

## Symptom
The independent test of the operator's commands stopped a run of 0.3.0 in that epoch. After `resume`, the summary had 2.073 Wh
under a budget of 2 Wh, and a failed round.

## Cause
The restarted leader repeated its Succession with the new `format_version`. The other hash started a fork.

## Fix
The leader uses the journaled plan's `format_version` if that reproduces the plan's `previous_hash`. The run now spends 1.821 Wh.
A takeover that first closes another leader's open plan still forks across an upgrade, since that commit's hash changes too.

## Cost
None.

## Test
`tests/protocol/ground/test_interrupted_entries.py`.
