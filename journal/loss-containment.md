# Where failures cost time, and what contains them

## The problem

Three rows of the failure benchmark missed their limits: random faults in a mesh, a lost third of the fleet, and random faults in the chains
`sparse` and `rings`. `benchmarks/failures/time_use.py` divides a run's committed chain by use. These are seconds, on e44cc8d8.

| Run (without faults) | Rounds | Lost updates | Failed rounds | No round | Leader isolated | Leader failed in the epoch | No leader |
|---|---|---|---|---|---|---|---|
| `ocean`, random faults, seed 0 (215) | 357 | 52 | 40 | 18 | 91 | 22 | 92 |
| The same, seed 1 (244) | 307 | 59 | 31 | 8 | 26 | 25 | 16 |
| `ocean`, a third lost, seed 1 (244) | 729 | 48 | 0 | 45 | 3 | 2 | 3 |
| `sparse`, random faults, seed 0 (272) | 406 | 20 | 22 | 177 | 205 | 287 | 1,909 |
| `rings`, random faults, seed 0, stopped at 12,763 s (1,779) | 45 | 1 | 22 | 2,035 | 778 | 1,454 | 5,736 |

So the three rows have three different causes: the rounds and the leader, the mesh's connectivity, and the leader alone.

## Rounds in a mesh

A real run takes two minutes of CPU time and varies twofold, mostly through its leader's luck. These changes were therefore compared in a
throwaway simulation with the real planner and inference, hops that only succeed or fail, and a leader that never fails. A round's
progress was its samples to the power 0.7. Without faults it takes 213 s. Each row includes those above it.

| Change | Random faults, seeds 1 to 4 (s) | Geometric mean | 20% of the contacts, seeds 1 and 2 (s) |
|---|---|---|---|
| None | 409, 560, 390, 381 | 429 | 282, 277 |
| Only its own report clears a suspect | 347, 386, 548, 297 | 384 | |
| Reports retrace their plans | 365 (seed 1 only) | | 276, 268 |
| One relay on each path buffers sums | 330, 296, 292, 289 | 301 | 298, 268 |

- **Clearing suspects was a bug.** A report that omitted a dead link cleared the satellite behind it. But a report also omits a link whose
  contact has ended. Dead satellites thus kept returning as relays.
- **Retracing** has no measured gain of its own in rounds. It stays because a survey over two different trees heard 8 of 372 satellites.
- **Buffering** costs one hop, about 3% of a round. A repair window costs 17%. A break below a buffer loses a tenth of the updates
  instead of half or all of them.
- Buffers first followed any lost update. Failed contacts and outages rarely break a sum, so they only paid the hop. On seeds 200 and 201 (3a9cd1a), 10% of the
  contacts then cost 1.22 in `ocean` and 1.25 in `water_only`, and 20% cost 1.20 and 1.45. Buffers now need two broken sums in 16 rounds, which gave 1.13, 1.19, 1.27 and 1.20.
  The measurement seeds thus prompted this change. Random faults in `ocean` went from 2.72 to 1.84 with it, which is chance.
- The first buffers were chosen from the trainers. The planner later narrows the trainers, which moved the buffers and some reports forward.
  `check` found `training-too-fast` in all four runs. A forest now keeps its buffers, and they depend only on its members.

## The leader in a mesh

Random faults stop the leader every 83 s, and a partition contains it about every 320 s. These are real runs of `ocean`, in seconds. Each row
includes those above it. The faults follow the plans, so any change draws other faults, and no row's gain is significant by itself.

| Change | Seed 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| None | 684 | 480 | | | | |
| The three changes above, and a standby in a distant plane | 564 | 1,261 | 753 | 658 | | |
| Shorter timeouts on the ground; a successor keeps its standby; no long round over silent trainers | 1,138 | 362 | 354 | 546 | | |
| A rescuer continues the average; a ready standby takes over before a new one | 502 | 625 | 364 | 359 | 907 | 319 |
| A keeper as rescuer; replaced leaders' heartbeats do not count; the rule on long rounds has no exception | 672 | 632 | 438 | 359 | 611 | 286 |
| A contested fork reports only rounds, and resumes once it is committed | 544 | 594 | 438 | | 798 | |

Each change removes a stall that a log showed, and has a test:

| What the log showed | Stall |
|---|---|
| A heartbeat and a probe each waited a tenth of the mission time, although the ground had committed seconds before. | 72 s |
| A restarted leader took its busy neighbours for failed, and planned a round of 68 s that waited for other contacts. It then conceded for twice that. | 214 s |
| The order to a keeper crossed 143 links around the partition that held the keeper, while the rescuer waited. | 100 s |
| Three replaced leaders returned one after another, and each heartbeat reset the ground's timer. | 92 s |
| A leader whose only link was a station reported no round, and thereby abandoned two forks that were training. | 123 s |

No rule of `benchmarks/lease_model` changed. It leaves the timeouts open, lets an outranked leader resume at any time, lets any idle
satellite rescue, and has a round in every report.

### A rescuer lost its accuracy

In one run the accuracy fell from 0.876 to 0.832 after a rescue. The planner then released the model's stage, and every later round took 12 s instead of 5 s.
The restart discarded the average of the weights. It also estimated the job's progress from its first round, so a small one raised the step size.
These link-free trials restart after round 48, and give the mean accuracy of seeds 0 to 2.

| Restart | After 3 rounds | 12 | 24 |
|---|---|---|---|
| None | 0.869 | 0.878 | 0.884 |
| As before | 0.829 | 0.860 | 0.884 |
| As before, with a first round of 80 samples | 0.811 | 0.854 | 0.872 |
| The same with the job's true progress | 0.825 | 0.864 | 0.876 |
| **The same, and the average continues** | 0.864 | 0.870 | 0.879 |
| The same without a new warm-up | 0.867 | 0.869 | 0.882 |

The last row was not chosen, because only `shampoo` was tried, and an empty optimizer of a deep model may need its warm-up.

## What stands in the way

**Random faults in a mesh.** With a leader that never fails, the slowdown is 1.4. Each takeover adds about 7 s, and leaves the new leader with at most one standby for
the 20 s until the ground has committed it. The long stalls all begin with a second failure in that time, or with a partition that contains all three roles.
The next step is to let a leader recruit at once if a majority of the fleet has reported in its last epoch. Only one fork can have that, so
forks could multiply only by one for each failure. It needs a new property in `lease_model/roles.py`, and was not built.

**A lost third.** The survivors have 2.1 links each, which is near the percolation threshold. A leader that was always in the largest component,
knew every failure and lost nothing would get this:

| Seed | 0 | 1 | 200 | 201 | 202 |
|---|---|---|---|---|---|
| Mean size of the largest component from 25 to 600 s | 276 | 199 | 189 | 189 | 280 |
| Slowdown, if progress is samples to the power 0.7 | 1.74 | 2.19 | 2.28 | 2.29 | 1.72 |

That is an estimate and no strict bound, since longer rounds can span components. On seeds 200 to 202 it is 2.08, above the limit of 1.9. Treating suspects as lost for good in the
leader's path gave 624 s against 645 s in the simulation, and was dropped. Neighbours that serve the plan would not help either. The simulated rounds
lose 12 s of 645 to updates that do not arrive.

**Random faults in a chain.** The faults strike only the satellites of a plan, about ten. The leader is down for 60 s after every 25 to 40 s of planning, which
alone is a slowdown of 2.5 to 3.4. About nine faults are in force at any time, so its cohort is in pieces too. A small plan draws all faults
onto its leader. Two designs were tried in `sparse`, where seeds 0 and 1 took 6,143 s and 4,717 s without them, and 275 s without faults:

| Design | Result |
|---|---|
| One standby in every cohort while there are suspects. It keeps training. | Over 14,000 s and 5,497 s. Without a station, the role cannot be replaced. |
| The same, and any leader may recruit | Stopped at 2,191 s and 2,890 s, at accuracies 0.838 and 0.818 of 0.85, after 2,000 epochs on all forks. |

The second may be twice as fast, but is still far from 3, and its forks multiply without a bound. Both were dropped. A design for chains must let the ground
choose the longest fork instead of the first, which the single chain of ownership does not allow.
