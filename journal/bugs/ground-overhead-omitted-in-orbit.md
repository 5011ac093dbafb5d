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

## Second fix: every checkpoint waits
The cost above was a wrong number: all other versions, and the mission time of a missed target, were too early. The failed attempt had
two separate causes, and each has its own remedy.

| Cause | Remedy |
|---|---|
| A waiting report was a part of a `Delivery`, so its tensors entered the log. | Its fragments go into one `report` file in `tensors/`. The log has only the name. If every copy is lost, the ground forgets the report, and the leader sends it again. |
| A station's acknowledgement named the last *committed* checkpoint, which was now always the previous one. | It names the newest waiting checkpoint that extends the head. The ground knows at the arrival that it will commit that one. |

`Delivery.time_s` is still a version's only time, so no reader changed. `check` now verifies the overhead for runs of format 8.

| Option | Why not |
|---|---|
| Commit at the arrival, and log a second, later time | Every reader would need both times. An outage of the coordinator during the evaluation could not delay the version. |
| Evaluate at the arrival, and keep the `ModelVersion` until its time | The version store holds one state, from which it rewrites the newest files at the end. It would have written an uncommitted model. |
| Number the file after the version that it will become | A file of version `v` is evidence that `v - 1` was committed, so a queue of two would look like a rolled-back log. The file has the next version's number, and the ground retains it by name. |

Each version costs one more log entry and one more stored file. In a job of 18 satellites with a version in every round, that
raised the syncs of a round from 109 to 121 on three hosts, and its etcd transactions from 10.4 to 11.5.
