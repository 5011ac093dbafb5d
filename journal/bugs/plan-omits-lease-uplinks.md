# `plan` omitted the energy of uplinking a lease

**Found by** a developer, who followed up [the ten approved budgets that were insufficient](plan-budget-lacks-margin.md).

**Symptom.** For a warm start of the built-in scenario under a leader in orbit, `plan` predicted 1.5 Wh and approved 10 Wh. The run ended
before its first round. With a larger budget it spent 34.0 Wh. Without a warm start, but with uplinks of 2 and 10 kbit/s, `plan` approved two budgets that were too small.

**Cause.** The forecast counted the time of a lease's uplink, but not the energy of receiving it, and no notices. Without a model, at 100 to 400 kbit/s,
both together were at most 3.5% of the debits in ten runs. At 10 kbit/s they were up to 53%, and with pretrained weights 98%.

**Fix.** `predict_lease_energy` routes each lease, and adds one notice for each heartbeat. A lease gets no margin, since its size does not depend on the
rounds. `plan` now predicts 34.8 Wh and asks for 35.3 Wh. A run under 35.6 Wh reaches the target.

**The other insufficient budgets.** The earlier 186 jobs were not kept, so these were new: 12 or 16 satellites, either leader, and mostly a budget 1% to 25% above
what the forecast required. Of 60 approved budgets, two were insufficient. Both jobs had trained their predicted rounds and were still below the target, and
the omitted bundles were 0.2% of their energy or less. That is the predictor's error, and docs/planning.md now says so.

**Not changed.** The search does not price the uplink. After a long uplink its review is due, and that sees the spent energy.

**Cost.** One route search for each lease. Predicted energies under a leader in orbit rise. No schedule changes.

**Tests.** `test_forecast_includes_the_uplinks_of_a_lease` in `tests/protocol/orbit/test_energy_forecast.py`, and
`test_budget_must_cover_the_uplink_of_a_pretrained_model_without_a_margin` in `tests/planning/forecast/test_forecast.py`.

**Regression.** The independent test of the fix found that every notice was priced on the Grant's route. After one slow first pass, `plan` refused 1.2 Wh for a job that needed 0.64 Wh.
With a contact table, each notice is now routed at its own time, which costs one route search per heartbeat (`test_forecast_prices_each_notice_on_the_uplink_of_its_time`).

That repair had [a regression of its own](forecast-prices-notices-in-contact-gap.md).
