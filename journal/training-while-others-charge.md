# Training while others charge

**Problem.** With [stages](growing-kernels.md), `mixed_incomes` needed a third of its energy, but only became 1.5 times sooner. It spent 2,153 of its 2,561 s
between rounds. A fifth of its satellites have ten times the spare power of the others, and they were idle in that time.

**Cause.** The scheduler drops a round in which drained satellites would spend over a quarter as much on their radios as on training. A cheaper sample
made that true of every round. Each round then waited until the poor satellites could afford one sample, and the rich ones trained one sample too.

**Rule.** If the charged satellites hold every class, the scheduler also drafts a round with them alone. It takes that round if it predicts an earlier
target than waiting does. A drained satellite joins again when it can afford several samples.

These are real runs of seed 1, and both passed `check`. The predictor was refitted between them.

| | Time (s) | Between rounds (s) | Rounds | Energy (Wh) |
|---|---|---|---|---|
| Before | 2,184 | 1,920 | 58 | 1,051 |
| After | 1,240 | 697 | 117 | 1,205 |

The fleet's spare power is about 4,200 W, so 1,205 Wh need about 1,030 s.
