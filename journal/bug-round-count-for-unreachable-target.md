# `plan` predicts a round count for a target that it does not reach

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** With a horizon of 100 s, `predicted_mission_time_s` is None, but `predicted_round_count` is 4.
`PlanResult` documents None for both.

**Cause.** `_describe_forecast` reports the rounds up to the end of the forecast.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_plan_predicts_no_round_count_for_an_unreachable_target` in
`tests/known_issues/test_api.py`.
