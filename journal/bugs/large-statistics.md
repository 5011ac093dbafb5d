# A custom algorithm's quantized statistic was noise

**Problem.** Updates are rounded on a grid whose range follows the previous round's peak, and starts
at 1. What exceeds the range enters a count sketch with 128 elements a bucket. That is unbiased, but a
statistic whose elements all overflow is drowned: its error is about 11 times its own size. Peaks
were also reported only up to 16,384, so a larger statistic never got a range that fitted. The same
kind has two more members: a statistic of 1e-6 starts on a grid with steps of 0.008, and one that is
0 for some rounds meets its first real value with the initial range.

| Option | Result |
|---|---|
| One sketch bucket for each element, as small statistics have | 64 more bits an element in every round, so 9 times the bytes at 8 bits. Not built. |
| Send the statistic exactly in the first round | The planner would need a second cost for each recipe, and a later jump stays wrong. Not built. |
| Take the first range from the trial before the run | The ground would use training tiles that it does not own, and a later jump stays wrong. Not built. |
| **Encode in units near the range, and take no step in a round whose statistic did not fit** | Chosen. It adds 8 bytes a statistic. |

**Measured** with three satellites, 8 bits, and 4 or 1,000 elements from 2 to 30 times a scale. Every
step saw the statistic within 5% of its peak. The tests allow these rounds without a step:

| Scale | 0.03 | 1 | 1e5 | 1e20 | 1e-6 | 1e-12 | 0, then 1e3 |
|---|---|---|---|---|---|---|---|
| Rounds, at most | 0 | 1 | 2 | 5 | 1 | 2 | 1 |

The first idea for "did not fit" was a peak above twice the range. It misses a statistic whose
elements are all 1.9 times the range, although its noise is 10 ranges. The server now reads the
noise from the sketch itself.

**What remains.** A statistic that falls sharply keeps its range for some rounds, so its error is a
step of its earlier grid. That is so for every quantized tensor. A round without a step repeats the
model, as a recovery does. Built-in algorithms do not use this codec, so their results are unchanged.
