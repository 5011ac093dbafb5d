# Failures that a share describes

## Problem

A table of faults needs one row for each failed contact: thousands for one run of 600 satellites, and another table for every
seed and start time. Each node also scanned all armed rows for each message. Users think in shares: 1% of the crosslinks are down.

## Options

| Option | For | Against |
|---|---|---|
| Generate rows before the run | No new mechanism | It needs the whole contact plan up to the horizon, which is otherwise generated lazily. A week is the default horizon. |
| Fail whole contacts, by a hash of the contact's row | It matches the first measurements, which dropped whole contacts. | A contact table may have one row that lasts the whole job. No link would ever break in the middle of a sum, which is the hard case. |
| A two-state Markov chain for each link | Exponential bursts | Its state at a time needs all earlier transitions, in every process and after every restart. |
| **Slots of fixed length, each failing by a hash of the seed, the link and the slot** | No state, constant cost, exact share from time 0 | Bursts are multiples of one length. |

The slots were chosen. Each link has its own phase, so links do not all change at once. They are harsher than whole contacts
at the same share, since links also break during hops. The default of 240 s is the length of a contact in `examples/orbit.toml`.

A link that returns within an attempt made one thing new: a later chunk of a stream could arrive after an earlier one was lost.
Scheduled faults never did that, because they last to the end of the plan. The gate therefore drops the rest of a stream that it has cut.

## Satellites

An outage is a real `crash`, so it needs a boundary at its start and its end, and an entry in the log. With a phase for each satellite,
15% of 10,000 satellites would cause six faults a second, and every gate would hold 1,500 of them. Sixteen phase groups make that
one fault every 15 s and about 17 armed ones, at any fleet size. `pause` would have been cheaper, but keeps the memory of a leader.

`FaultSchedule` keeps each ended fault until its epoch is over, because a new time service may go back. An epoch can wait for hours, so that would
have been quadratic. Outages are instead a pure function of the last two boundaries' times, and none is kept.

## Random faults per hour

`random_per_epoch` makes a job with shorter rounds suffer more faults a second. `random_per_hour` counts each second of mission time
once, even if several forks cover it. It counts only time that a plan covers. Carrying the faults of an 800 s uplink over to the next
plan would strike its dozen satellites with over a hundred at once.

The benchmark converts with the mean length of a plan before any speed work, on seed 0: 12.4 s in `ocean`, 6.4 s in `sparse` and
6.0 s in `rings`. Plans covered 100%, 83% and 60% of those jobs.
