# Failures that nodes discover themselves

## Problem

One class both ended the waits on a failed node and told the leader who had failed. After a host lost
power, 58 of its 120 satellites were marked silent although no neighbour's report had arrived. The
published cost of faults was therefore optimistic.

Now the time service stays in the harness, and the leader receives only reports and the deadline.
A failed relay then hides everything behind it: with 60 of 600 satellites paused, the first round
heard 234 and could name 30.

## Whom to suspect

| Option | Result |
|---|---|
| Every unheard satellite, rejoining as leaves one hop per epoch | Rejected on paper: 366 suspects for 60 failures, and trees deeper than a 15-round job is long. |
| **Only those that a report names. The others train over other parents, but are not eligible** | Chosen. Successive rounds had 234, 419, 498 and 528 contributors, and 30, 52, 60 and 60 suspects. No round failed. |
| The same, with polls of 1 s while suspects keep appearing | Built in dca93ff and removed. A round reveals as much as a poll and also trains: 5.11 s a round with polls, 5.07 s without. With 150 neighbours paused, 17,900 against 19,500 samples a second. |

The two forests differ, so a named satellite may only have missed its plan. A report proves that
all relays of its sender's plan worked. The unproven relays above a named satellite become suspects
with it, unless one of them is named or a suspect already. That guarantees a new suspect after each
new failure. It costs false ones in a sparse mesh: up to 109 suspects for 60 failures.

A timeout cannot tell a node from a link. Blaming only the node would plan the same dead link again
after each successful probe, so a new suspect's links are avoided as well.

Suspects may relay probes for other suspects. A chain of four rejoins in one epoch instead of four.

If the suspects are the only satellites under a station, the next round waited 259 s for another
contact, even after an immediate restart. Probing for as long as that round would last was the first
fix, but delayed every round after a permanent failure. One probe epoch after new suspects remains.

On the cluster at 600 satellites (EuroSAT, seed 0, one run each), `fedavgm` took 711 s without faults,
679 s with 10% paused, 689 s with ten kills and 731 s under the `peak` table. The first three still
had the polls. `sparse` with 2,000 tiles took 6,793 s, and 7,052 s with ten kills, one failed round.

## Sparse meshes

A round takes four minutes there, and an amendment almost as long. These figures come from the
planner and the inference alone, without training or moves: `sparse`, `fedavgm`,
`min_participation = 0.8`, 4,600 s. They are seconds per committed round.

| Spare trainers: usually, with suspects | Limit of amendments | No fault | Ten kills, three draws | 10% paused |
|---|---|---|---|---|
| 5%, 50% (before) | A round | 238 | 280, 298, 261 | 767 |
| 5%, 20% | A round | 238 | | 1,173 |
| 5%, 50% | Half a round | 238 | | 587 |
| 5%, 20% | Half a round | 238 | 261, 282, 273 | 587 |
| 20%, 20% | Half a round | 253 | 253, 256, 255 | |

One relay carries up to about 20 trainers, and 5% were 6 spares. Chosen: 20%, and 50% only while
over 1% are suspects. It lengthens a fault-free sparse round by 6%, with 2% more samples a second.
The leader cannot know whether a suspect failed before it relayed the model, which is why an amendment
is worth half a round. The table limits the amendments' sum; the product limits each.

With 10% paused, a leader that knew all 60 from the start would still need 361 to 391 s a round:
the rings are cut, and 80% of the rest take longer to reach. Discovery adds four failed rounds.

## The same result for the same seed

One seed gave 212.97, 212.97 and 224.79 s. There were five causes.

| Cause | Fix |
|---|---|
| A timeout went through the launchers and could overtake the plan on the data socket | The timeout replaces the suppressed message on its own connection, and ends only that stream. Counting messages instead would still have ended a link's earlier streams. |
| A relay executes effects in arrival order, so a kill at the first late effect lost earlier ones | The gate suppresses effects by mission time. The signal follows at the boundary. |
| The attempt ended with the last root, while cut-off subtrees still trained | In jobs with scheduled faults, every satellite signals the end of its part. |
| `corrupt_disk` chose byte offsets, and tiles are stored in arrival order | It chooses records by the rank of their checksum. We missed this one; two concurrent runs first differed in epoch 25. |
| A resumed launcher forgot the random faults in force | A checkpoint at each boundary. |

The price is that a scheduled SIGKILL no longer lands inside a write. Kills from outside in
`tests/end_to_end/` and the simulator's crash points cover that.

## Repeats

A new leader used to execute the open plan again for one debit. Counting all recorded work, one leader
partition had put 210 of 600 satellites below the reserve. Debiting again is no fix, because the
repeated hops lie in the past. The new leader charges the plan and collects the updates with an
amendment: two failovers cost 1.8 s of 404.5 s on nine satellites, and gave the same model.

Only the launchers can tell a failover from a resumed job. A plan is rewound if all of them answer and
none has begun it. Tests that killed hosts one after another had in fact been testing a failover.
