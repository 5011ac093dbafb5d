# `plan` refused a sufficient budget if the next pass was distant

**Found by** the independent review of the planner's fixes. A regression of 461d9d7.

**Symptom.** With passes at 0 to 60 s and 3,000 to 3,600 s, `plan` refused 5, 10 and 40 Wh and asked for 96 Wh. All three runs reached the target.

**Cause.** The required energy included every surplus round up to the pass. But between passes no notice raises the lease's limit, so the
leader stops there, and the rest of the budget is left for the pass.

**Fix.** Surplus rounds that end while a heartbeat waits for a downlink are not required. `plan` now asks for 3.3 Wh, and a run under
3.5 Wh reaches the target. It still refuses 2 and 6.3 Wh for the job of [the omitted checkpoints](plan-energy-omits-checkpoints.md).

**Failed attempt.** Leaving out the rounds whose checkpoint is skipped for a later pass still required the last 29 before it, and refused 5 Wh.

**Cost.** At most one route search for each 2% of the mission time between the target and its third checkpoint. No schedule changes. Gaps that begin
over an orbit after the last scheduled epoch are not searched for.

**Test.** `test_forecast_requires_no_budget_for_surplus_rounds_between_passes` in `tests/planning/forecast/test_forecast.py`.
