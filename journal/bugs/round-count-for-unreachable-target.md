# `plan` predicts a round count for a target that it does not reach

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** With a horizon of 100 s, `predicted_mission_time_s` is None, but `predicted_round_count` is 4.
`PlanResult` documents None for both.

**Cause.** `_describe_forecast` reports the rounds up to the end of the forecast.

**Fix.** The attribute is None unless the target is reached. The JSON key and the table of `plan` keep the rounds until
`forecast_end_s`, like the moved tiles and the energy beside them. The manual now says so.

**Cost.** None.

**Test.** `test_plan_predicts_no_round_count_for_an_unreachable_target` in `tests/api/test_functions.py`.
