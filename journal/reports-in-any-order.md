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
precedence, and nothing waits during a rescue. Another test had passed only because an abandoned fork's reports never left the queue, which made the ground answer every report.
The ground now drops those, and answers at once when it commits a takeover, a rescue or a restart.

The model `reports` has a clause and a counterexample for each rule. With four checkpoints it has 14,277 states.

After a loss, the leader used to send one report and pause until its planned arrival, so three versions took three trips. It now pauses only after a checkpoint of several
parcels, which was the case that the pause was made for.

## An outdated checkpoint
The leader already left a checkpoint out if one five intervals later would arrive as soon. That assumes a fast downlink. It now also leaves one out if the downlink is slower than
checkpoints are produced, the next one gets the same slot, and the next three end no later than this one and two more would.
