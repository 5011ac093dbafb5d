# Ctrl-C during an extension made `resume` refuse the run

## Symptom
The independent test of the operator's commands interrupted `resume --set training.horizon_s` between the writes of `run.json` and
`scenario.toml`. Each later `resume` took the difference for a lowered horizon.

## Cause
`run.json`, which bounds later settings, was written first.

## Fix
An extension now deletes the summary, writes `scenario.toml`, appends the `Continuation` and writes `run.json`, in this order.
Before the second step, `resume` writes the old result again. After it, the difference between the two files makes `resume` repeat
the rest.

## What failed or is left
The first fix appended the `Continuation` before it stored the settings, on the assumption that a job finishes again unchanged.
The test refuted that: under the old horizon, the ground ran one more epoch and granted a lease, which added 1 s.

## Cost
None.

## Test
`tests/end_to_end/process_faults/test_stop_points.py` copies the run directory before each rename or deletion and after each `Genesis`, `Finish` and
`Continuation`. It resumes every copy under each leader, and compares the result with the uninterrupted one.
