# The checker's rules for captures, FedBuff and the ground had seven holes

## Symptom
An independent review of the streaming checker edited recorded runs, or seeded bugs. Each of these passed `check`:

| Edit or bug | Cause | Fix |
|---|---|---|
| Every satellite misses the captures of one satellite's crash | Any fault in the scenario excused any miss | A fault must have targeted that satellite |
| A report has a tile that was captured after the report had left | The bound was the commit's time | It is the end of the satellite's REDUCE hop |
| In a job without cameras, a former owner "captures" a tile, which then has two owners | Ownership applied `Commit.captures`, but no rule read them | Such a commit is malformed |
| FedBuff drops a valid update as `lost` | Any update with a file could be lost | A new term must lie between its arrival and its discard |
| An update arrives in a message without a tensor | An epoch without a `RoundSpec` required 0 bytes | The size comes from the update's base epoch |
| A training that outlasts its epoch is debited only until the deadline | Every update that had not arrived counted as interrupted | Only in a job with faults |
| A round of the ground omits a planned class | `class-not-covered` was skipped with the quorum | `GroundCheck` applies it |

The review found no rule that the windows of epochs had cut. `tests/checker/history/test_windows.py` compares one window with
one window per epoch.

The stricter rules report nothing in the first 150 simulator seeds each of capture, FedBuff and the ground. Capture seed
12000139 fails with or without them, which was [a bug of the satellite](captures-take-storage-of-missing-tiles.md): satellite 3 holds 24 tiles in a store for 24, and owns 11
missing ones. The ground plans their restoration in vain until the horizon.

## A second pass closed five more

| Seeded bug or edit | It passed because | The rule now |
|---|---|---|
| A satellite skips a capture long before its store is full or damaged, or long after the damage | Any full or damaged store excused all skips of its satellite | The store must have been full or damaged between that capture and its report. Store events have no mission time, but they lie between debits, whose plans have one. Missing tiles count towards a full store. |
| A satellite misses a capture after the end of its outage | One fault excused all later misses | The capture must lie in an outage, or precede a fault that damages the disk. |
| A FedBuff training whose update never arrives is debited only up to its epoch's deadline | In a job with faults, it counted as interrupted there | The debit must cover all of it. Only the rules on outages and shutdowns still assume the interruption. |
| FedBuff buffers the updates of one epoch in reverse | Nothing read their order | They must be in the order of the ends of their hops. |
| The ground trains a round twice | Only the satellites' trainings were counted | As for a satellite, each repetition needs a rewind. |

A gap in a history still excuses the skips before its end, and in a job with faults all later misses, since it may hide the fault's record.

One rule had to admit a new case. A satellite may delete an unreported capture if a recovery has left its store over its capacity.

## Tests that the same review made stricter
- `test_cluster_recovers_from_fault` had got a slower step under `auto`, which keeps the ground as the first leader.
  `test_job_recovers_from_fault_of_the_leader_that_auto_chooses` runs the original workload. The system was not at
  fault: the leader's outage causes a succession, and silences no satellite.
- With sparse plans, no test compared each part's owned tiles with the ownership.
- The test of a budget after a lost leader again verifies who is silent, and that the leader does not return.
- The start seeds 8008031 and 8003909 pass even with their bugs put back, because compaction added random draws.
  `test_continuation_holds_its_limits_and_a_unique_leader_id` fails without the limits or the id in a `Continuation`.
  `tests/runs/test_concurrent_reopening.py` scripts both orders of the first seed's race.
- The fault audit did not verify the first step after a lease or a rescue. It now compares its input with the stored
  version. `test_check_finds_a_first_step_from_another_model` shows that `check` already did.

## Test
`tests/checker/test_exemptions.py`, and the seeded bugs `reverse_arrivals` and `repeat_training`.
