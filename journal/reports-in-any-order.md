# Reports in any order

## The problem
With 15% of the satellites down, half of the excess time of `sparse` passed after the model was good enough. Copies of a checkpoint on several routes cannot help
while one late report blocks all later ones. This file is about the two ends of that path: what the leader posts, and what the ground does with it.

## A checkpoint needs no earlier one
The ground needs every entry of the chain, but only the checkpoint at its end.

| Option | Why not, or why |
|---|---|
| Send the entries in small bundles of their own, on many routes | More hops in every job, and hops are a third of the reference job's wall-clock time. Not built. |
| Repeat all unconfirmed entries | In `pairwise` no renewal catches the leader for 1,000 epochs, so each report would grow without a bound. |
| Repeat the newest ones, up to a tenth of the checkpoint's nominal size, or all of it after a known failure (chosen) | No further hop. A 25 MB checkpoint covers some hundred epochs. |

The ground pools the entries of all waiting reports. One report that repeats everything thus also frees the checkpoints that waited before it.

**A wrong first design:** to commit each report at once. The old rule had a merit that nobody had written down. Three checkpoints that cross three downlinks of one pass
arrive in any order, and all became versions. If the third is committed first, the others are useless, and the target needs a further pass.

| Option | Why not, or why |
|---|---|
| Wait for the overtaken checkpoints until a timeout | Delays the end of the job by that timeout whenever one is lost. |
| Evaluate the waiting checkpoints, and commit those that meet the target | It would select versions by their accuracy, and so change the definition of the mission time. |
| Wait only while the versions that meet the target in a row and the waiting checkpoints are fewer than three (chosen) | Until then no commit could end the job, so waiting costs nothing. It ends after one heartbeat interval, since a rescuer starts from the committed head. |

Waiting is not free while forks compete. In a test, a rescuer's short report was committed while the returned leader's longer one waited. The fork that arrives first now keeps its
precedence, and during a rescue a report waits for only 10 s. Another test had passed only because an abandoned fork's reports never left the queue, which made the ground answer every report.
The ground now drops those, and answers at once when it commits a takeover, a rescue or a restart.

The model `reports` has a clause and a counterexample for each rule. With four checkpoints it has 14,277 states.

After a loss, the leader used to send one report and pause until its planned arrival, so three versions took three trips. It now pauses only after a checkpoint of several
parcels, which was the case that the pause was made for.

## An outdated checkpoint
The leader already left a checkpoint out if one five intervals later would arrive as soon. That assumes a fast downlink. It now also leaves one out if the downlink is slower than
checkpoints are produced, the next one gets the same slot, and the next three end no later than this one and two more would.

## Which leader the ground watches
The ground kept the latest deadline that any heartbeat had promised, and watched the author of each committed report. With late bundles, both are usually former leaders.

| Option | Why not, or why |
|---|---|
| The newest heartbeat wins | An abandoned fork's may be the newest. And once a rescuer is heard, the ground forgets the leader whose late report then abandons that rescuer. |
| The newest of each leader | `pairwise` has dozens of leaders between two commits, and each commit logs the ground's state. |
| The newest of each fork, where a chain replaces those that it continues (chosen) | One heartbeat without forks. |

A heartbeat that arrives after its own promise proves nothing about the present. It extends a probe by one interval, since a congested link makes all of them late, but cancels no rescue.
If a late report of a leader that has failed its probe abandons the rescuer, the next one follows after 10 s, without another probe.

## Timeouts and the probation
| Rule before | Rule now |
|---|---|
| A reply was due after 1.5 times its planned round trip, and one interval. | The factor is gone. The round trip is mostly waits for contacts, which are exact. |
| A probe's timeout began again when it left, so the wait for a station counted twice. | It is computed anew from the relay that has accepted the probe. |
| A holder that had never answered was probed, although it cannot answer without its Grant. | The Grant counts as the probe, unless the model is uplinked with it. |
| All rescuers of a head shared one probation, of up to the time since that head. | Each has its own. It is also at most what the silent leader is known to have led, and two intervals. |

Sending the Grant again with the probe was considered. A rescuer's Grant takes as long, goes to the satellite that is best now, and needs no new rule on the satellites.

## A report replaces a heartbeat
A report that is planned to arrive before the promised time keeps that promise, and makes the next one. It asks for a renewal as often as heartbeats did.
The leader does not rely on this once it knows of a failure or has been probed, since a heartbeat interrupts other parcels and a checkpoint does not.

A first version made a new promise in every report. That delays the detection of a crash by half an interval on average, so a report now makes one only if the next might be too late.

| `ocean`, seed 1, 1,000 tiles a satellite, 72 rounds | Heartbeats | Renewals | Reports | Standbys | All hops | Mission time |
|---|---|---|---|---|---|---|
| c596d0f1 | 133 | 133 | 603 | 257 | 1,133 | 243.1 s |
| Now | 23 | 134 | 603 | 257 | 1,024 | 243.1 s |

The rest is promised. A checkpoint is due after every round until round 100, each standby needs every sum, and the planner reads the accuracies from the renewals.

## The other leads
| Lead | Result |
|---|---|
| The ground uplinked a model for 809 s, although a satellite had it. | If a Grant reaches a checkpoint holder over one interval before the model could reach the planner's choice, that holder is the rescuer. A relay that has opened a Grant gets no model in that case. |
| A late Grant starts a fork that can displace the committed one when both meet on one satellite. | A satellite that receives a leadership transfer first compares each fork with the other's renewal, and only then their samples. The model `roles` has the clause `abandoned_fork_yields`. |
| A round that lacks one class is discarded. | Not changed. That a commit has every class of its plan is a promise, and the trial that relaxed it gained nothing in total. |

## Measurements
All runs have 1,000 tiles a satellite and use the in-process engine. A ratio is the geometric mean of the mission times over those of c596d0f1 on the same seeds, with the standard
error of its logarithm. Mission times are deterministic, so each run was made once. The runs of `sparse` passed `check`, and contain no [copies](bundle-delivery.md).

| Code | `sparse` with 15% outages | Best and worst seed | `sparse` without faults |
|---|---|---|---|
| Reports in any order (5c697f7a) | 0.77 ± 0.17, 7 seeds | 0.39, 1.47 | 1.07 ± 0.04, 11 seeds from 0 |
| Also the heartbeats, timeouts and handovers (7637cd23) | 0.85 ± 0.23, 10 seeds | 0.27, 3.84 | 1.06 ± 0.04, seeds 0 to 11 |
| Also the other leads (2aa7a419) | Not measured | | 0.99 ± 0.02, seeds 12 to 28 |

**Neither gain under outages is separated from the noise.** Each change fixes its small job, but at full size the leader then meets other outages. What remains is mostly training:
in the seed that was traced epoch by epoch, the leader often sat in a segment of two to five satellites that lacks classes.

Without faults, the 29 seeds together give 1.02 ± 0.02, and 1.01 for the energy. Two of the later seeds were traced. In one, the same rounds were trained, but the checkpoint of
round 105 had 0.849 where that of round 104 had had 0.850, and the pass ended. In the other, the rounds differed, and the accuracy stayed just below the target for longer.

**`mixed_incomes` was later on all three seeds that were tried,** on commits that also have other changes: 1,499 s for 978 s, 1,657 s for 1,537 s, and 1,299 s for 1,106 s.
The first seed gives exactly the same time without the review of the standbys' links. Its plans first differ at 32 s, and the planner begins to train without pauses at 874 s instead of 479 s.
In the third, the accuracy stays between 0.877 and 0.882 for 26 rounds, around a target of 0.88. In the second, some late checkpoints took up to 56 s instead of 24 s.

The first seed was then run at each commit. With 562e00cc it takes 1,118 s: the rounds keep their pace, and the accuracy needs 14 more of them just below the target. With 7637cd23 it takes 1,486 s.
Its bundles cost the same energy, but `contact_wait_s` rises from 427 to 786 s, and `energy_wait_s` from 28 to 314 s. Most epochs before the steady phase have no round in every version,
and that phase now starts 400 s later. Why the planner leaves those epochs empty was not traced. It looks like a weakness that any shift of the schedule exposes, but three seeds cannot show that.
