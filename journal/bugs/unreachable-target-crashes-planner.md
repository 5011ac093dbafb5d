# The planner crashed if its cost model predicted a missed target

## Symptom
The independent audit of the promises found it, and the independent test of the settings found it again (`flow_plan_numpy_float`).
With a fixed policy and an unreachable target, `validate`, `plan`, `run` and `resume` ended in `TypeError: Encoding objects of
type numpy.float64 is unsupported`.

## Cause
`CostModel.predict_outcome` returned a NumPy `round_s` for a missed target. It became the round's deadline and then
`FlowPlan.end_s`, which msgspec refuses.

## Fix
The early return converts it. `FlowPlan.to_bytes` also accepts NumPy scalars, as `PlannerState.to_bytes` already did, because a
deadline has other sources.

## Cost
None.

## Test
`test_outcome_of_a_missed_target_has_a_builtin_round_duration` and `test_flow_plan_encodes_numpy_times` in
`tests/planning/test_plan_execution.py`.
