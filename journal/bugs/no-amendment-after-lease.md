# After a lease, the ground never amended a round

## Symptom
It was suspected from reading, and the independent test of the core protocol showed it. The ground led again after a lease, its coordinator
crashed at the end of a round's training, and the round was lost.

## Cause
`_amend_if_useful` tested `committed.lease`, which counts the leases and never returns to 0. `check` had the same rule.

## Fix
The ground amends every epoch that it leads. No other fork's epoch can intervene, because the time service runs no event while a plan of the
ground is open.

Removing the condition was not enough. In one of 213 simulator seeds with frequent changes of leader, a new coordinator gave its amendment
the number after the last commit, which an abandoned fork had used. An amendment now takes the number of its plan.

## Cost
None.

## Test
`tests/protocol/orbit/test_return_to_ground.py`.
