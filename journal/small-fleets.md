# Testing the planner on small, uneven fleets

**Problem.** The planner was tuned on nine scenarios and on generated fleets of 100 to 300 similar satellites. An independent test then found six stalls in fleets of 6 to 12, where one
satellite or a few stations differ. No test could have found them, since none knows the right time for an arbitrary fleet.

**The test.** `benchmarks/planner/monotonicity.py` needs no such time. It runs a fleet as drawn, and with more of one resource, on three seeds each. The fleet fails if the second mean is over
1.5 times the first, or if `planned` misses a target that `none` or `full` reaches.

| Resource | More of it |
|---|---|
| Stations | All eight instead of one to three |
| Energy | 20 Wh more in each battery, and twice the income |
| Processor | One satellite is 10, 100 or 500 times as fast |
| Storage | Ten times every store |

**Options.**

| Option | Why not, or why |
|---|---|
| Compare forecasts | The forecast of the [worst stall](bugs/fast-satellite-idles-job.md) was 11 s. |
| The smaller `mlp` on tiles of 4 pixels | It took as much CPU time, since most goes to the protocol and the planner, and the predictor is not fitted to it. |
| All four resources for every fleet | 15 runs take about three minutes. `--resources` still does that. |
| One resource for each fleet, in turn, and a target of 0.7 (chosen) | Six runs take about a minute. The fixed policies run only after a miss. |

**Before the fixes,** at 8001d900 and with all four resources, 2 of the 13 fleets that I let finish failed. More stations made fleets 4 and 11 later by 9.5 and 15.2 times, and a faster
processor fleet 11 by 2.5 times.

**What it found** after the six known stalls were fixed, in fleets 0 to 139:

| Fleet | Resource | Ratio | Cause |
|---|---|---|---|
| 11 | Processor | 2.49 | [A fast satellite's classes outweighed the others](bugs/fast-satellite-outweighs-classes.md). |
| 18 | Processor | 1.4 | My first [fix for few tiles](bugs/fast-satellite-idles-job.md) was too cautious. |
| 70 | Processor | 2.25 | [A roll-out transferred the leadership where the run refused to](bugs/stride-assumes-refused-transfer.md). |
| 119 | Processor | 1.54 | [A fast leader released its stages behind a slow downlink](bugs/fast-leader-releases-stages.md). |

## 200 new fleets

Fleets 2000 to 2199 ran once, after these fixes. Only changes for jobs with faults followed in the planner's own rules. **197 passed.** `planned` never missed a target that `none` or `full` reached.
In 11 fleets, no run as drawn reached the target by the horizon, so those test little. These three failed, and are open:

| Fleet | Resource | Mean times (s) | Ratio | What the trace of seed 0 shows |
|---|---|---|---|---|
| 2044 | Stations | 228, 400 | 1.75 | With downlinks of 5 Mbit/s, three of four satellites are drained sooner, and their rounds become slower. I did not separate the downlinks' energy from the reserve for them. |
| 2121 | Energy | 4,134, 6,385 | 1.54 | The mesh is split. Out of reach, the leader releases every stage, and the job does not end in the pass at 4,066 s. Its larger checkpoints are the likely cause. |
| 2178 | Processor | 216, 438 | 2.03 | The satellites in reach level off at the target, and the fast one is not among them. One seed does not reach it before their pass ends, and takes 903 s. The others take 228 s and 183 s. |

## The forecasts of those fleets

The predictor was not fitted to these fleets. Of 1,136 runs of `planned` that were predicted to reach the target and did, 92% lay in their 90% interval. All others were later than its end.
The 5th, 50th and 95th percentiles of the time over its forecast were 0.83, 1.00 and 1.94. This count was taken shortly before the last runs ended, and omits every run that missed its target or had no predicted time.
Before the planner's fixes, the share was 79% in 342 runs of other fleets.
