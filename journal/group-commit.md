# One sync for a host's debits, and one for its client states

## The problem

In the reference run, each of 600 satellites synced twice in a round: its debit before it forwarded the plan, and its client state before it reported.
The second sync came with [the fix of the power loss](bugs/power-loss.md), and raised a run's syncs from 56,000 to 98,000. A plan descends 32 levels, and each waited for its sync.

In one trace on 32 idle cores, a sync took 4.6 ms, and the descent 29 of 53 s. On another machine of the same kind, a sync took about 2 ms.
The critical path of an epoch then spent about 100 of 190 ms in syncs, or in waiting for a core after one.
[Earlier attempts](serial-work.md#the-descent-did-not-yield) had shown that neither the scheduler nor the kind of write shortens a sync.

## The client states

| Option | Result |
|---|---|
| Make the state durable with the next debit | Too late. The round's commit lies between them. |
| Recompute a lost state | It needs the broadcast of that round, which no satellite stores. |
| Sync the 600 logs before the commit | 50 ms with 8 threads, on the critical path. `syncfs` takes 15 ms, but also waits for other programs' writes. |
| One append-only file for the host | Compact, but it needs a checkpoint that races with 600 writers. |
| **Two slots for each satellite in one file of the host** | Chosen. It needs no garbage collection. |

A state of up to 16 KiB is appended to its log without a sync, and copied into a slot. The satellite that hands a report to the leader or to another host syncs the slots of all.
A restart appends the copies to the log if a power loss has cut them. The account's [copy in the gauge](round-path.md#from-four-syncs-to-one) works in the same way.

- **A copy names the log's last synced record, and is void without it.** So it cannot bring back the state of a replaced disk, and that loss still counts as a fault.
  The first state, and the first after a restart or a full log, is therefore synced as before.
- **The slots are cleared before the log changes in any other way**, as in a repeated round. They would otherwise undo that change.
- **A failed write of a copy makes the satellite sync its log instead.** A failed sync of the slots stops the run, like that of the gauges, since the report must not leave and no satellite can repair the others' states.
- **The slots are interleaved in pieces of 1 KiB**, so that a round dirties one contiguous range. With slots of 8 KiB, a sync wrote 600 separate pages. On a busy disk it took 47 to 227 ms,
  against 8 to 50 ms for adjacent pages.

## The debits

| Option | Result |
|---|---|
| Forward the plan, then sync, then record the events | A kill between the first and the last step leaves a child's events without the transmission that caused them. |
| Record the events at once, and sync before the commit, as the in-process engine does | The history could keep a debit that the gauge has lost. `resume` repeats it, but not if the other hosts have gone on, or if the leader's disk is lost too. |
| Restore the gauges from the history | It has no accounts, and would become a second authority. |
| **Hold the events in a file in memory until one sync covers all debits** | Chosen. The file survives the kill of a satellite, and not a power loss. |

This changes the rule "a satellite syncs its debit before it acts". A satellite now passes a plan, a model, a sum or a tile to a process of the same host before its debit is durable.
But the debit is durable before anything that depends on it could outlast a power loss, or be seen outside the host's satellites:

| Effect | Preceded by a commit of |
|---|---|
| An event in the history | All debits that were written before the event was staged |
| A frame to another host or the ground, a report to the leader, a parcel, or a message to the launcher | The whole host |
| A sync on the satellite's own disk | Its own debits, those of the tiles that it has received, and all that preceded them |

A power loss thus undoes a debit only together with its actions. The exception is a client state that the kernel has written by itself. It can outlast the debit for its training step if the other hosts go on without this one.
A kill of the whole host loses the staged events, as a power loss cuts the history. Both leave a gap, and the gauges are then ahead of the history, which is the safe side.

The debits of parcels are still synced at once. **A job with scheduled faults uses neither group commit.** Its injector reads the history, and a copy would undo a fault that replaces a file by an older one.

A commit holds a lock only while it moves the events, and not during its sync. A process that is stopped within that time blocks its host's commits until the watchdog restarts it.

### Two mistakes

- **A repeated event is not harmless.** The first version let a kill between the append to the history and the update of the stage's offset repeat the events, "like a repeated epoch".
  An experiment that appended every block twice gave `uncharged-repeat` for each satellite. A commit now notes the history's size first, and the next one drops the lines that follow it there.
  Three jobs of 60 satellites with 19 kills at that point, after half of the write or all of it, then passed `check`.
- **Each relayed chunk of tiles committed at first.** The handlers of `water_only`'s 14,910 chunks then took 187 to 267 s. Only the receiver's sync commits now, and they take 33 to 67 s. Without any group commit they took 12 s, on another machine, since the plan's handler had synced.

## The gain of each change

These are traced runs of `run examples/orbit.toml --check --seed 312` on 32 idle cores, old and new alternating, in their order. All gave one model.

| Change | Measure | Before | After |
|---|---|---|---|
| The client states | Syncs | 98,200 | 57,200 |
| | The 71 epochs, s | 14.3, 13.3, 13.4 | 13.1, 12.7, 14.7 |
| | The run, s | 35.1, 31.8, 33.9 | 33.9, 32.4, 37.5 |
| | CPU time, s | 263, 216, 225 | 211, 212, 237 |
| The debits | Syncs | 58,000 | 15,400 |
| | The 71 epochs, s | 12.9, 11.5, 10.4 | 8.3, 8.1, 7.8 |
| | The run, s | 34.0, 29.7, 27.6 | 27.2, 26.1, 25.0 |
| | CPU time, s | 236, 198, 188 | 191, 186, 183 |

The guess that the states' syncs had made the debits' syncs slow was wrong for that machine: without them, the median sync took 1.9 instead of 2.1 ms.
The first change alone gained nothing that exceeds the noise there, and two of its runs lost 24 s each to the machine's host. Without it, though, each satellite would still sync in each round,
and would have to commit first.

The in-process engine uses the copies, and keeps its own batch of gauges. With 600 satellites and 16 rounds, it syncs 7,000 times instead of 18,700. Its time was not measured again.

## What else was tried

| Change | Gain by itself | Kept |
|---|---|---|
| A round's candidate deadlines share their filtered links, broadcast hops and income knots. The path search slices its graph without SciPy. | For 161 recorded epochs of `pairwise`, old and new on one core at once: 7.7 to 6.8 s, and 8.8 to 7.7 s. The first search: 8.8 to 7.9 s, and 10.6 to 9.4 s. The schedules are equal. | Yes |
| No full garbage collection while the inputs load, and no scan of 8-bit images for their range | CPU time of `prepare_run`: 2.4, 2.4, 2.0 to 1.8, 1.8, 1.7 s | Yes |
| The log's facts are read while the stores are verified | `write_summary` of `water_only`: 1.8, 2.0, 1.9 to 1.9, 1.5, 1.5 s | Yes |
| Sync the journal for a scrub after the plan is forwarded. All journals reach a scrub in the same 8 epochs. | None: the epochs took 19.4, 13.8, 11.2 s before, and 16.8, 11.5, 11.3 s after, while the host's load fell. Each such sync needs a commit, so the syncs rose from 11,600 to 19,800. | No |
| Scrub without a sync | Not measured. The account's copy could then fill a journal that an older one has replaced. | No |
| A satellite delays its training by 0.7 or 1.3 ms for each level below it, so that the deepest train first | None: 26 epochs took 3.7 and 3.5 s without a delay, 4.0 and 3.8 s with the shorter, and 4.0 s twice with the longer. | No |
| A handler has `SCHED_OTHER` and a slice of 0.3 ms, and so preempts training | None: 3.9 and 3.8 s, and with the shorter delay 4.0 and 4.2 s. | No |

The rows with three values ran together, on a machine whose host took 80 to 470 s of CPU time from each pair of runs. In two of those three pairs, the first search of `water_only` took 3.0 s instead of 2.3.
That did not repeat on another machine, and its cause is unknown.

## What stands in the way

[The fourth table](where-the-time-goes.md#the-fourth-table-at-8ecea834) has the result of all changes. `pairwise` gained nothing there, although its planner alone is 12% cheaper. That was not traced.

**The rounds of `ocean`** take about 110 ms on a quiet machine: 75 for the descent, and 35 for the chain of 33 reports. Their CPU time alone would fill 32 cores for 55 ms.
Delaying the training did not shorten the descent. In the first 30 epochs, 6 synced all journals, and about half opened connections for a new tree. Their shares were not measured.

**The start and the end** take about 7 s. No step has over 1.5 s, and each one's profile is flat. The first search of `water_only` adds 2.3 s.

| Not built | Estimated gain, s |
|---|---|
| Start the first search before the provisioning. The log's first entry would need a gate. | 0.2 for `ocean`, 0.6 for the others |
| Decode the images while the other modules load | 0.5 |
| Start `check` on the history while the results are written | 0.5 to 1 |

**`pairwise` is bound by its planner**, in one thread. In a trace of seed 12 without a disk, it had 21 s of CPU time beside a first search of 7 s, and the leader waited 9 s of its 30 s for it.
An epoch evaluates 10 deadlines, each in about 1,000 calls of small functions on two trainers, and no function has over 7%.

Most of these deadlines are needless. The search with the longer wait starts at 10 s, and descends in 13 steps to the rounds that the first search has already rated.
Stopping it at `RoundDemand.min_duration_s` saved another 17% of the planner's time. But it changed 3 of 81 schedules, so it was left out. A planner that starts before the leader has routed its reports would hide about 8 of an epoch's 62 ms, which is an estimate.

## Tests

`tests/runtime/files/test_state_copy_file.py` kills a satellite or cuts its power at random points, and keeps any subset of the unsynced sectors. One seed failed at first,
because the simulated disk can undo half of a rename, which loses the log with or without copies. The test's disk now renames atomically, as `Disk` specifies.

`tests/runtime/files/test_history_stage.py` has the order of syncs and events. `tests/end_to_end/disk_faults/test_power_loss.py` resumes real jobs from what was synced. One of its cases keeps the whole history,
and requires a durable debit for each recorded one.
