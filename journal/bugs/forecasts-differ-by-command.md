# A policy's forecast depended on the command, and `plan` printed 325 million rounds

Both were found on [the fleet like Planet's](lease-to-permanent-pair.md).

## Two forecasts of `none`
**Symptom.** With ResNet-18, `plan` predicted 40,218 s for `none` beside `planned`, and 64,773 s with `--policy none`.

**Cause.** To save time, an alternative got fewer scheduled epochs than the chosen policy, and coarser route solves. That would matter little if the estimate for the
rest agreed with the scheduler. But the cost model assumed ground-led rounds of 500 s, which really took about 1,500 s, so each further scheduled epoch made the forecast later.

**Fix.** There is one kind of forecast, and its rest has the [verified time](lease-to-permanent-pair.md#fix) that the search also uses. On 72 satellites in pairs, a forecast
after 2 and after 30 epochs was 29,043 and 47,411 s, and is now 76,241 and 89,931 s.

**Cost.** `plan` on `sparse` at full size took 71 s of CPU time instead of 52 s, in one run each. `report` forecasts its baselines in the same way.

**What got worse.** Two errors had cancelled for ResNet-18. The predictor has no pilot for so large a model, and expects about five times the rounds that real runs need.
With rounds of their real length, the median lies beyond the horizon of one day, although runs take 29,000 to 36,000 s. The reason now says
where the 90% interval starts. Only a refit of the predictor can correct this.

**Rejected.** Extending the pace of the scheduled epochs instead. It cannot foresee a move's effect or a class that comes into reach later, and the search could not share it.

## 325,260,378 rounds
**Cause.** The table of algorithms showed the cost model's estimate for a lease without a move, however long. Forecasts end at the horizon, and that table did not.

**Fix.** The table uses verified times, and omits a job that would outlast the horizon. A forecast that misses its target now also ends its energy and moves there.

## Time by cause
`time_use` scaled its four parts up to the predicted time, and so hid the leases and the final checkpoints in them. They are now `store_and_forward_s`, as in a run's summary.
If the job's end is not scheduled, that part has the delivery time from the last scheduled epoch.

**Tests.** `tests/planning/forecast/test_forecast.py` and `test_verification.py`.
