# A fixed `samples_per_round` was cut for slow satellites

**Found by** the independent test of the clients. With 32 samples, `min_participation = 1.0`, and three of eight satellites at 5 tiles/s instead of 100, the slow ones trained 1 sample a round. FedAvgM needed 319 rounds instead of the 70 of an even fleet. No setting gave synchronous FedAvg that waits for its stragglers, so its rounds were too short and too many.

**Cause.** The scheduler scaled each satellite's quota, and the fewest samples with which it counts as a participant, by its speed over the median. That suits `"auto"`, where the planner chooses the samples.

| Option | Verdict |
|---|---|
| Always wait for every slow satellite | One slowed processor would stall each round, even if `min_participation` allows leaving it out. |
| Wait for `min_participation` full counts, and let the others draw what they can | With the default of `"auto"`, a slow minority would still draw one sample. |
| Every satellite draws its full count or none | It also drops the partial samples of satellites with short contacts. That would weaken the tuned FedAvg on even fleets. |
| **A satellite that is slower than the median draws its full count or none** | Chosen. Even fleets and jobs with `"auto"` keep their plans. |

**Fix.** The round waits for as many full counts as `min_participation` and the classes require. It waits for further slow satellites if the predictor expects that to be sooner, so that slightly slower ones are not dropped for good.
With a numeric `min_participation`, the search's cost model takes the speed of the slowest required satellite. The job above now takes 70 rounds, in which all satellites draw 32 samples.

**A failure of this fix.** The independent test of the fixes ended two jobs early. A round waited for the sole holder of two classes, whose samples outlasted the horizon. And after a slowdown of 15 s,
the next round was planned for 333 s, because a plan cannot end early when a processor recovers. So the rule now follows the nominal speeds, and a fault shrinks the count as it did before.
A slow satellite is not eligible once its count outlasts the horizon, and the search for classes that the target can lack knows the whole count.

If passes were too short for the count, the others drew a part of it, but satellites that were 2% slower than the median drew nothing: 12 rounds instead of 112.
A slow satellite now draws a part as well if no deadline would let it return the whole count, or if the contacts allow no complete round.

**Cost.** Rounds with a fixed count take as long as their slowest trainer. The choice of a leader still assumes the median speed.

**Tests.** `test_round_waits_for_the_fixed_samples_of_a_slow_satellite` and `test_slow_satellite_draws_its_fixed_samples_or_none` in `tests/planning/scheduling/test_round_rules.py`.
