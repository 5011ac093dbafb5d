# Repair within a round

## The problem

A trainer in the mesh of 600 satellites is about 25 links from the leader. One failed link cuts off its whole subtree, and a sum that
breaks while it is forwarded takes every update of its tree. The leader learned one layer of failures a round, and blamed the satellite
behind each link. With 20% of the contacts failing, the job missed its target.

## The options

| Option | Finding |
|---|---|
| Floods of offers form both trees just before use, and any neighbour serves the model | A link-level study found that 94% of the updates then arrive. **Not built.** The first offer must be the same on any number of cores, so every offer would pass through the time service, which runs one event at a time. `check` and the meter would need a second, unplanned kind of hop. |
| An amendment after the deadline, as a leader on the ground makes | Rejected for orbit. Parcels, takeovers, the fault clock and the epoch numbers of other forks are all scheduled around the deadline. |
| A separate epoch that only collects | Rejected on reading the code. A round would span two epochs in every account of rounds and energy. |
| **The leader learns the dead links, and may amend its plan inside the plan's own interval** | Chosen. Every hop stays planned and logged, so `check` verifies repairs with its existing rules, plus one for the window. Without faults no repair code runs, and the golden results are unchanged. |

## What each step gained

`ocean`, 1,000 tiles a satellite, 20% of the contacts failing, seed 0, before the models had stages. These are single runs, which vary by 20% or more.

| Step | Mission time | Slowdown | Updates that arrive |
|---|---|---|---|
| Reports name the links without a carrier, and the leader blames those | 1,999 s | 1.96x | About 35% |
| Plans prefer confirmed links, and survey epochs of 0.35 s find the rest | 1,492 s | 1.46x | 63 to 70% |
| A repair window of about 1.1 s | 1,030 s | 0.99x | About 84% |

Seed 1 gave 2.1x with all three, so the last row was luck. With stages, seed 1 gave 1.49x at 20% and 1.12x at 10%.

## The result

These are geometric means of the slowdown over seeds 200 to 202, with stages and with the worst seed in parentheses. Every run reached its
target and passed `check`. Three seeds give wide intervals: 0.85 to 1.68 for `ocean` at 20%.

| Faults | `ocean` | `water_only` | Limit |
|---|---|---|---|
| 10% of the contacts fail | 1.04 (1.12) | 1.12 (1.16) | 1.15 |
| 20% of the contacts fail | 1.19 (1.37) | 1.07 (1.38) | 1.3 |
| Three random faults a baseline epoch | **2.77** (6.39) | | 1.7 |
| A third of the fleet never returns | **2.82** (3.51) | **2.69** (3.37) | 1.9 |

In one run with random faults (seed 1, 805 s), about 275 s passed between leaders or in epochs without trainers, where no repair helps.

## Wrong guesses

- **Knowing the dead links would be enough.** It never converged. About 5% of the contacts open anew in every round, a fifth of them are
  dead, and a satellite has only 3.2 open links on average. So a plan must prefer the links that a report has covered.
- **Lost reports measure the loss.** They miss broken sums, whose reports still arrive. With three random faults an epoch, 6 of the first
  11 rounds lost over 40% of their updates or failed, and none had a window. The commit now states the share of lost updates.
- **A window in every round.** It would lengthen a round of 3.3 s by a third. So it opens only when the second largest loss of the last
  four rounds costs more than the window, and one fault never opens it.

## What it does not cure

- A satellite that misses the plan or the model does not train in that round.
- After a third of the fleet is lost, the mesh falls apart and rejoins as contacts change. A round then had updates from between 15 and 363 of the
  400 survivors, and seed 1 took 3.97 times as long. Repair cannot reach a satellite to which no path exists.
- In `rings` and `sparse`, most satellites have no second path.
