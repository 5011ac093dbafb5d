# `ground.round_overhead_s` was not charged if a satellite led

## Symptom
The independent test of the core got the same `mission_time_s` for overheads of 0 and 60 s with `training.aggregator = "orbit"`.

## Cause
Only the ground's own epochs read the key. `LeaseManager` committed a report at the arrival of its last parcel.

## Fix
A report whose checkpoint may complete the target waits in `LeaseState.evaluations` for the overhead, and for the end of a coordinator outage. Later
reports keep their order. The ground neither probes nor ends the lease meanwhile, and the leader adds the overhead to the time after
which a report counts as lost. The forecast adds it once.

## What failed
Delaying every checkpoint wrote each into the commit log, and a relay no longer learned that its last one was committed.
`test_tensor_copies.py` and `test_budget.py` showed both. Adding the overhead only to the logged time was rejected: notices would state accuracies before their evaluation, and versions
after the horizon would be committed.

## Cost
The log holds the delayed reports, usually one. The other versions keep their arrival times, and so does the
`mission_time_s` of a run that misses its target. The planner's choice between ground and orbit still omits this single
overhead, and `check` does not verify it, since earlier runs lack it.

## Test
`tests/protocol/orbit/test_ground_overhead.py`.
