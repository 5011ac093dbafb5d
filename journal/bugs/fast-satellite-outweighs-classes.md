# A fast satellite's classes outweighed the others

**Found by** [the planner's test on small fleets](../small-fleets.md), in fleet 11.

**Symptom.** With one processor 500 times as fast, the job took 70 s instead of 28 s, as the mean of three seeds.

**Cause.** That satellite drew 1,200 samples of three classes, and others drew one to three. A loss weight is at most 10, so those classes hardly counted. The predictor still rewarded the samples,
and so the planner shortened the rounds. The job needed twice as many, which drained the only holder of two classes.

**Options.** A lower `training.max_samples_per_round` gave 32 s with 256, and 116 s with 64. The predictor prefers the unlimited round, so a further candidate would never win.

**Fix.** While some classes have under a tenth of the mean class's samples, a satellite without them uses its speed beyond four times the median only as far as the weights can make up for it.
A longer round then raises that limit, so the search finds it. Seeds 0 and 1 take 21 s and 27 s. Of eight other fleets with a fast processor, one became sooner, and the limit changed none of the others.

**Cost.** None in a fleet without such a satellite.

**Test.** Fleet 11 in `tests/benchmark_tools/test_planner_monotonicity.py`, and `test_fast_satellite_draws_no_more_than_the_class_weights_can_balance` in `tests/planning/scheduling/test_round_rules.py`.
