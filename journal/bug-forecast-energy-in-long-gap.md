# The predicted energy was wrong across a long gap between passes

**Found by** a developer, who followed up an independent test's lead: `plan` predicted 0.8 Wh for a run that took 5.8 Wh. That job was not kept.
Jobs of its kind showed two errors.

## Too high (fixed)

**Symptom.** Across a gap of 3,000 s, `plan` predicted 17.2 Wh for a run that took 1.7 Wh.

**Cause.** The forecast let the leader train throughout the gap. With `min_participation = "auto"`, `_should_skip_round` pauses a leader that has trained about ten jobs'
rounds without an evaluation.

**Fix.** `_count_skipped_rounds` subtracts those rounds. Six jobs with gaps of 600 to 3,000 s and three algorithms were 2.1 to 10 times too high, and are now 7% to 10% too high.

**Cost.** None. The required budget and all schedules are unchanged.

**Test.** `tests/planning/test_gap_energy.py`.

## Too low (open)

**Symptom.** With a first pass of 65 s and a downlink of 100 kbit/s, `plan` predicts 60 s and 1.0 Wh. The run misses that pass, and takes 1,074 s and 3.6 Wh.
The time's 90% interval reaches the next pass, but the energy has no interval.

**Cause.** `count_final_bits` counts two of the three checkpoints that the target needs, although one takes as long as all the rounds here. Without the gap, the run takes 93 s.

**Not attempted.** Counting three. `estimate_arrival` needs one contact for all the bits, so jobs with short passes would lose their forecast. The search also uses that size.

**Test.** `tests/known_issues/test_forecast_misses_contact_gap.py`, an expected failure.
