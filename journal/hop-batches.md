# Batches of parcel hops

## The problem

The reference run had 71 epochs at c596d0f1, and 13.5 s of serial work between them on 32 idle cores. Of that, 1,099 parcel hops took 9.2 s, one at a time.
A hop was a `Charge` in the log, three calls and four syncs: the sender's debit, the receiver's debit and custody, and the sender's release.
At 15,000 satellites on eight machines it took 100 ms. [Three earlier attempts](serial-work.md) had shortened the hop by 15%.

Syncs were only part of it. The coordinator used 3.5 ms of CPU time in a hop of 8.4 ms, and the satellites most of the rest. So removing the syncs alone could
not reach the aim of a third. The satellites of a route had to work at the same time.

## Options

| Option | Judgement |
|---|---|
| Run an epoch's hops during its round | It could hide nearly all. But an amendment is planned after the reports, on links that the hops would already have used. And after a stop, a round would be repeated on satellites whose clocks have passed it. Not built. |
| Let a parcel run ahead along its route, without custody at the relays | A checkpoint and the standbys' sums share their first relays and links, and their hops alternate in mission time. A refusal would also come after other chains had passed its time. Not built. |
| Run the calls one by one in memory, and sync at the end | It needs no prediction. Estimated at 2 ms a hop, and so at 68 ms an epoch against 53 for the next option. Not built. |
| Predict the hops, run them all at once in memory, and keep what went as predicted | Chosen. The result is exactly that of the single hops, which gives the tests an oracle. |

## The design

A *batch* is a run of 2 to 32 hops between satellites that are the next events. Any timer, fault boundary or hop of the ground ends it.

1. **Predict.** The time service forwards the parcels' headers by the three functions that the relays use.
2. **Prepare.** It fetches the parcels from their origins. Each satellite then runs the ordinary calls for its hops, on a copy of its account, and holds back every
   write and record. A relay that keeps no copy gets only the parcel's size. The batch is cut at the first hop that is refused, needs a route, or leaves another outbox or
   an earlier timer than predicted. That hop then runs by itself, so a wrong prediction costs only time.
3. **Charge.** One entry has all loads, including the standbys' steps, and lists the hops.
4. **Debit.** All satellites sync their accounts at once. Each then records its hops, but only after the sender before it has.
5. **Save.** All save their parts. An origin does so after every satellite on its parcel's path.

This answers the earlier objections:

| Objection | Answer |
|---|---|
| Another parcel can delay a hop, and a wrong charge could not be refunded after a stop. | The charge follows the preparation, so it is exact. Under a budget, a batch that does not fit runs hop by hop, and the job stops at the same hop as before. |
| `resume` would need a clock for each node. | A new term first completes a batch that ends the log. A satellite whose queue has reached its last hop is done. One whose account has that hop's key repeats the calls without a second debit. |
| A power loss could leave a recorded transmission without its debit. | Nothing is recorded or saved before the debit's sync. |
| A relay without custody could lose a parcel. | The origin keeps it until the whole path has saved. If two origins would wait for each other, the batch ends earlier. |

If a satellite fails outside the scenario after the charge, the batch is abandoned. An empty `Delivery` moves the clock to its end, all its hops stay charged,
and the origins route their parcels again, as after an old disk. One such failure can thus waste the energy of 32 hops instead of one.

**Step 4 is a chain on purpose.** If all satellites recorded at once and a relay died, the history would show a parcel beyond a relay that never received it.
The checker would have had to excuse that. The chain costs 0.45 ms a hop and no sync, and the checker's rules are unchanged.

The log must not depend on where a job was stopped, so the extent of a batch follows from durable state alone. The service keeps no memory of wrong predictions,
and it refreshes the cached times of the ground's hops before it uses them as a bound.

## What went wrong

| Mistake | Found by | Fix |
|---|---|---|
| A standby had synced a step's debit in a batch that was then abandoned. When the sum arrived again, it reused that debit, which began before the arrival. | The checker, in simulator seed 3,000,077 | A step's key ends with its time. Old keys now also leave the account, like those of hops. |
| A satellite received a checkpoint's copy as its destination, and then sent on the original, which has the same key. The service passed it the copy's empty route. | Seed 7,000,005 | A hop names its contact, which must be the next of the stored header. |
| The coordinator sent each relay the data. With reports of 2 to 4 MB, a batch took 0.5 to 0.9 s on eight machines. | The run of 15,000 satellites | Only the size, as in step 2. If the batch is cut at such a relay, it is prepared again with the data. |
| A relay that knew of an outage decoded a `Grant`, but had only been given its size. | Reading the new code for copies | Only reports and replications are omitted. |

## Two smaller changes

- **The leader's work beside other work.** The coordinator packs the next schedule in its planning thread, during the round. The leader builds the plan's parts and compresses
  its commit while it waits for their appends, and it decodes its own plan during the round.
- **One sync for a save.** The state, the sum and each replication of the reference model have 160 to 240 KB. Each part above 128 KiB had a file of its own, with two more syncs.
  The limit is now 512 KiB. A leader's or standby's manifest file can grow to 4 MiB instead of 1.

## The gain of each change

The reference run with seed 13 (81 epochs, 1,130 hops), traced on 32 idle cores. Each row undoes one change, and the four alternated. The columns are in the order of the runs.
The very first run had an empty cache and a busy host, with 67 s of stolen time in its series against 2 and 8 s in the others.

| Variant | Serial work, s | Hops, s | Appends | Whole run, s |
|---|---|---|---|---|
| All changes | 8.63, 7.20, 6.67 | 5.03, 3.98, 3.74 | 662 | 31.7, 23.2, 22.6 |
| Single hops | 11.87, 10.34, 11.20 | 8.66, 7.49, 8.00 | 1,653 | 29.0, 25.7, 26.7 |
| Without the leader's overlap | 8.14, 7.50, 7.54 | 4.13, 3.79, 3.82 | 662 | 25.1, 23.3, 23.2 |
| Files above 128 KiB | 7.46, 7.99, 7.10 | 4.13, 4.36, 3.90 | 662 | 23.8, 24.7, 22.9 |

Batches halve the time of the hops, and save about 4 s. The other two save about 0.5 s each, which is no more than the spread of these runs.

An earlier series alternated the commit before the batches with the batches and the leader's overlap, with seed 12 and an empty cache. All six runs had the same model.

| | Serial work, s | Whole run, s | CPU time, s |
|---|---|---|---|
| Before | 10.34, 9.84, 9.01 | 29.1, 25.8, 24.4 | 233, 193, 186 |
| After | 6.20, 5.70, 5.45 | 22.3, 21.6, 20.6 | 192, 185, 191 |

At 15,000 satellites on eight machines, the hops fell from 4.3 to 3.2 s an epoch. That was before the relays' data was omitted.

**Under failures, batches are short, and cost the in-process engine some time.** A relay that knows of an outage copies or reroutes a parcel, which cuts the batch.
In one profiled run of `sparse` with 15% of the satellites down, 3,729 hops were prepared and 1,205 kept. Another 304 ran by themselves. The run took 111 s of CPU time,
against 106 s with single hops, and had the same result. The same profile showed 7.8 s for building each satellite's fault gate at each boundary. That engine now builds 2,098 gates instead of 190,228.
The scan for the next event was suspected too, but was not among the profile's first 70 functions.

## The tests

`tests/protocol/orbit/test_hop_batches.py` compares batches with single hops under faults, refusals and a budget: the log, the charged loads, the history and each satellite's parts.
It stops the job, or only the coordinator, at each step of every batch and again during its completion. It also fails each satellite at each step.

Two further checks are not in the suite:

- 44 seeds of the simulator's orbit jobs, with up to two random faults an epoch, ran with single hops, with batches, and with batches and up to 30 restarts.
  1,026 restarts came while a batch ended the log. No result differed.
- 60 satellites on real processes were killed ten times while batches were being committed. The model, the mission time, the energy and the length of the log were those of the undisturbed run.

## What stands in the way

The aim was to remove two thirds of the serial work. **About 40% is gone.** An epoch still has about 85 ms of it:

| Part | ms an epoch | Why it stays |
|---|---|---|
| Batches | 34 | An epoch has about two, since the ground's events split its hops. Each needs four syncs in a row: the append, the debits, the custody and the release. The coordinator's CPU time is about half of it. |
| Hops to and from the ground | 14 | The ground stores a checkpoint and appends a `Delivery` before the sender may release it. |
| Routing | 8 | The leader asks for eight routes, one after another. |
| The rest | 29 | The ground's commit of a version; the leader's step, commit and plan, and their two appends. Their profiles are flat. |

| Not built | Estimated gain, ms an epoch | Obstacle |
|---|---|---|
| Let a batch pass the ground's events | 12 | A `Delivery` advances the durable clock, and the ground may post a parcel that the later hops must yield to. |
| Let an origin save together with its path, and retain the data | 3 | An abandoned batch would have to restore the parcel. |
| Cache the route of a single bit, with which each request starts | 2 | None |

**`pairwise` gains little**, since its hops took under 4% of the run. In a traced run on four busy cores, an epoch took 110 ms, and the planner's thread used 64 ms of CPU time in it.
That thread shares the interpreter with 8 ms of routing and 12 ms of other work of the time service.
