# The predicted energy was wrong across a long gap between passes

**Found by** a developer, who followed up an independent test's lead: `plan` predicted 0.8 Wh for a run that took 5.8 Wh. That job was not kept.
Jobs of its kind showed two errors.

## Too high (fixed)

**Symptom.** Across a gap of 3,000 s, `plan` predicted 17.2 Wh for a run that took 1.7 Wh.

**Cause.** The forecast let the leader train throughout the gap. With `min_participation = "auto"`, `_should_skip_round` pauses a leader that has trained about ten jobs'
rounds without an evaluation.

**Fix.** `_count_skipped_rounds` subtracts those rounds. Six jobs with gaps of 600 to 3,000 s and three algorithms were 2.1 to 10 times too high, and are now 7% to 10% too high.

**Cost.** None. The required budget and all schedules are unchanged.

**Test.** `tests/planning/forecast/test_energy_prediction.py`.

## Too low (fixed later)

**Symptom.** With a first pass of 65 s and a downlink of 100 kbit/s, `plan` predicts 60 s and 1.0 Wh. The run misses that pass, and takes 1,074 s and 3.6 Wh.
The time's 90% interval reaches the next pass, but the energy has no interval.

**Cause.** `count_final_bits` counts two of the three checkpoints that the target needs, although one takes as long as all the rounds here. Without the gap, the run takes 93 s.

**Fix.** The forecast routes each of the three checkpoints with the bundle router, behind the earlier ones, so they can use parallel links and several passes. If the job's end is not scheduled,
they arrive no sooner than all downlinks together can carry them. Before, a job whose passes were all too short for two checkpoints was predicted never to end.

| Option | Result |
|---|---|
| One bundle of three checkpoints | It uses one link. `fast` was predicted at 146 s, where two real runs took 109 and 121 s, of which 13 s were store-and-forward. |
| Three bundles (chosen) | 124 s. Two checkpoints in one bundle had given 135 s. |
| Three checkpoints in the search too | It changed the schedules of `sparse`, `pairwise` and `rings`. The forecasts of `sparse` moved by -7% to +22%, without a direction. The search keeps two, and its result is verified with three. |

**Tests.** `tests/planning/forecast/test_energy_prediction.py`, and `test_final_checkpoints_span_passes_that_are_too_short_for_them` in `test_forecast.py`.
