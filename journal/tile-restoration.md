# Bringing lost tiles back in every mode

The rule: a run must not end with a tile missing that it could still have restored. It was first built for one case, a job that the ground leads up to a target. Each later
mode got its own exceptions, and independent tests found that several of them broke the rule. This file lists every owner and mode, so that a new one is added here first.

## Who finds a loss, and who restores it

In every mode, each host reads and verifies its satellites' tiles when the run ends. A loss that the job never learned of is therefore still counted.

| Owner and mode | The job learns of a loss from | Restored before the target | With a fixed duration, or from half of the horizon on |
|---|---|---|---|
| A satellite, while the ground leads rounds | Every round's report | Beside the rounds | The same |
| A satellite, while a satellite leads | The reports to the leader | Between two leases, if that is brief. At once if a class has lost nearly all tiles. | The leader returns its lease as soon as it and the owner reach a station, and the next grant carries the tiles. |
| A satellite, while the ground trains | The reports of downlink plans | Only a class without any tile | Ten polls for each horizon. Plans with uplinks take up to half of the time. |
| A satellite, under FedBuff | Its sessions | Epochs of transfers, in up to half of each pass | The same, with [shorter epochs near the horizon](bugs/fedbuff-late-loss-not-restored.md). In the second half, a satellite without a plan for a tenth of the horizon is polled. |
| A satellite that captures | As in its mode | As in its mode. [Its store keeps the room](bugs/captures-take-storage-of-missing-tiles.md). | As in its mode |
| A satellite, without an archive | As in its mode | [A former owner's copy](last-copies.md) returns with its next report. | The same |
| The ground | The leader verifies its tile files at the start of a term and before it finishes, and host 0 before the summary. | From the leader's memory, another host or the archive, without an epoch. Otherwise [from a satellite's copy](bugs/ground-tile-not-returned-from-copy.md). | The same |

After a target, the ground leads in every mode. It awaits a report from each satellite, [again after each later disk fault](bugs/disk-fault-after-last-report.md), and gives the uplinks all
link time. After a plateau, it restores the tiles that it knows to be missing, if their owner answers. That time counts as the job's mission time. Under an energy budget,
[a restoration gets only what the training does not need](bugs/restoration-ends-budgeted-job.md).

## How the gaps were found

Eight satellites trained for 600 s, and one lost its disk. The runs covered four modes, a fixed duration and a target out of reach, and six variants: plain, an ample budget, an uplink of
0.5 Mbit/s, captures, and two tables of four satellites, in which the owner has only relays or only short passes. All 48 now end without a missing tile. In four of those
that train on the ground, the owner had no tile left to lose. The runs found three causes that no reported case had:

- An infinite prediction left no spare budget, however large the budget was.
- A plan on a slow uplink [had no rows for the relays](bugs/relay-rows-limit-restoration.md).
- FedBuff never heard from a satellite that passes no station. Such a job now polls for 2 s, at most every 30 s. That cost 1 of 186 steps in one fleet, and 3 of 71 with the restoration in another. A job without scheduled or random faults does not poll.

## Options for a job under a lease

| Option | Verdict |
|---|---|
| Restore after the horizon | The battery floors reach only two orbits past it, and an extension would no longer continue from the horizon. |
| Return the lease at every loss | It [doubled the time to the target](bugs/new-lease-precedes-restoration.md) of jobs that did not need the tiles. A job with a target therefore waits for half of its horizon. |
| Only a restoration that takes a tenth of the time so far | The rule until now. A longer one never happened, and the job exited 4. |
| Restore at the last possible time | It costs the same time as at once, and the training never gets the tiles. |
| **Restore at once, as far as the uplink fits before the horizon, if it takes at most half of it** | Chosen. The epoch ends with its last transfer. After a return that restores nothing, the leader waits for half of the remaining time. |

A restoration of 78 s in a job of 600 s cost 3 of 21 rounds. The test accuracy was 0.556, against 0.596 with a fast uplink, on one seed.

## Regressions of these rules

- The epoch did not end with its last transfer [if a shorter one had fewer hops](bugs/restoration-idles-until-horizon.md).
- The rule for half of the horizon [cost a job its target](bugs/restoration-forfeits-target.md). A job now keeps waiting while the trend of its accuracy meets the target.
- That trend [postponed the restoration until it no longer fitted](bugs/restoration-postponed-too-long.md). A job now waits only while the later uplinks can carry the tiles.
- The restoration after a plateau [drew new random faults](bugs/plateau-restoration-draws-faults.md).

## What remains

- A leader returns its lease only while it and the owner both reach a station. It also learns only of the losses in the groups that it visits.
- In a fleet of over 2,000 satellites, an idle satellite gets no plan before the target, so its loss can go unreported until the horizon.
- A fault just before the horizon leaves no time, and a budget can leave no energy.
- A job that diverges, or that a budget or `resume --finish` ends before its target, restores nothing afterwards.
