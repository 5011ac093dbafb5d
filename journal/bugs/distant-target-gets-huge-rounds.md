# A target far out of reach got three huge rounds

**Found by** a trial of a PyTorch model with a short horizon.

**Symptom.** With a target of 0.95 and a horizon of 600 s, the job had three rounds of 150 s and ended at an accuracy of 0.17. With a target of 0.7, it reached that after 481 s.

**Cause.** The critical batch grows with the target, so the soonest way to that target, in 19 days, has the largest rounds.

**Options.** Predicting everything for a lower accuracy, as a job with a fixed duration does, would make `plan` forecast a target that the job cannot reach. A bound on a round's share of the
horizon would be one more constant.

**Fix.** If the search expects the target after more than twice the horizon, each deadline is chosen for the accuracy that a [fixed duration](../fixed-duration.md) is planned for.
At that bound the two accuracies are equal. The progress and the forecast still refer to the target. The job ends at 0.83, and with a fixed duration at 0.86.

**Cost.** One more search of the cost model in such a job, and many more rounds. If `resume` extends the horizon, the rounds grow again.

**Test.** `tests/planning/test_distant_target.py`.
