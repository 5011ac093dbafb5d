# A satellite leads

## The problem
On `orbit.toml`, commit 7402c9d takes 8,900 s to over a week, because every round waits for a 250 kbit/s uplink.
The inter-satellite links need 0.15 s for the same model. A leader in orbit has no quorum and may be out of ground
reach for half an hour, so its log must be provisional, and a partition can fork it.

The model-checked lease rules were the starting point. This file records where the implementation differs from
them, and why. `lease-simulation.md` maps each counterexample to a test.

## Decisions

### Epoch numbers are unique over all forks
| Option | Cost |
|---|---|
| Each fork counts its own epochs, and everything is matched by plan hash | Every message, debit, history event, transfer id and checker table needs the hash. Satellites must accept lower epochs, which removes the guard against a rolled-back log. |
| The time service numbers the plans in the order of their starts (chosen) | A chain has gaps. The number is a compressed timestamp, which a satellite with a clock could derive. |

With the second, the tags, the fencing and the transfer ids did not change, and the golden results stayed the same.
The number seeds the planner's sampling, but no decision reads a gap.

### No amendments under a lease
An amendment of epoch 10 could follow another fork's epoch 11, and the tags would no longer increase. Amendments
exist to save an expensive uplink. In orbit a round takes 2 to 12 s, so the round is repeated instead. An epoch is
then one call of the time service with one save at its end, which is what makes `resume` simple.

### Bundles are outside the plans
| Option | Why not, or why |
|---|---|
| The planner reserves hops for checkpoints, as it does for tiles | Every relay must be in that epoch's forest. In `pairwise` almost none is, and the ground's own messages would need a second mechanism. Not built. |
| A parcel reserves its link when it starts | A plan that starts 0.1 s later may need the same link, and the planner does not know other nodes' parcels. Not built. |
| A parcel has the lowest priority, and its hop runs when it **ends** (chosen) | By then every plan that overlaps it is known, so it fills the gaps. Its effect on the receiver happens at the present time. |

The price is that a hop is debited after it began. `admit_loads` takes it from the margin that earlier debits left,
less the income since. Under `--policy full` on 80 satellites, tile traffic raises a checkpoint's median latency
from 11.5 s to 23 s.

**A wrong guess:** one FIFO queue per contact. It worked without faults. With a 60 s partition, three forks sent
checkpoints into the same downlinks, and heartbeats waited behind them for 41 s at the median, not 0.3 s. The ground
revoked two healthy leases, ran out of keepers, and uplinked the model for 300 s: 838 s against 378 s without the
fault. Three changes followed: parcels without tensors interrupt the others, the last three relays keep a checkpoint
and each is tried twice, and relays drop the tensors of a revoked lease. They were not measured separately.

**A second wrong guess:** that bundles are too cheap to plan for. A downlink takes 0.17 Wh, and plans used all of
a drained relay's income. On 24 satellites under `full`, one checkpoint arrived between 330 s and 1,000 s. Satellites
that see a station within 900 s now keep the energy for two checkpoints, and the router avoids relays that the leader
believes drained. A job of that kind then ended at 278 s, with no checkpoint slower than 26 s. The reserve alone gives
7 versions instead of 2 in a 600 s job of six nearly drained satellites.

Tile traffic also starved the standbys. On five machines under `full`, one took over 14 rounds behind the leader.
Tiles now leave the links from the leader and to the standbys free for half of each epoch. On 80 satellites under
`full`, that alone cut the slowest replication from 18 s to 0.9 s, and a checkpoint's median latency from 17 s to 14 s.

### A fragment waits for energy
On 300 kbit/s downlinks, a checkpoint is 24 parcels and 11 Wh. A drained relay refused a parcel, which was rerouted and
dropped after four refusals. That wasted the others of its bundle. The leader then saw the report overdue and sent
another into the same queues. Of 25 checkpoints after 1,049 s, each landed 0 to 20 fragments, and none was complete.

| Rule, on 24 satellites for 8,000 s | Versions | Last version |
|---|---|---|
| Before | 4 | 1,049 s |
| A refused fragment stays first in its queue and is tried every 30 s, and a closed contact does not count as a failure. The leader sends nothing while an overdue report's fragments still arrive. | 8 | 5,737 s |

The two halves were not measured separately. A target of 0.7 is now reached at 4,748 s, where the job used to end at
its horizon. Versions still come only as fast as the relays' income allows, up to 2,300 s apart.

The ground expects a further fragment for as long again as the bundle has taken so far, and its notices say so. A
fixed timeout would be too short for drained relays or too long after a real loss. The first version forgot that time
when a bundle completed. With one relay the next bundle had then not begun, looked lost, and 14 were sent for 4 versions.
A checkpoint of one parcel is still dropped, because a newer one replaces it at no loss.

### Checkpoints are not striped
Four stripes would land a checkpoint in 2.5 s, not 10 s, but then no relay holds the whole model for the next lease,
and there are four times as many hops to execute. Successive checkpoints use different downlinks instead. Only a
bundle that needs over 30 s of one link is cut.

### Reports are incremental
A report that repeats every unconfirmed entry needs no reordering on the ground. But in `pairwise` a notice may never
catch the leader: 1,000 epochs of 10 kB in each of 1,000 reports. Each entry is therefore sent once. The ground holds
up to 16 reports that overtook another, and the leader sends everything again when a notice shows a loss.

### The gauge replaces energy allowances
Per-satellite allowances (rules 9 to 11) protect the reserve after a wiped disk, and the job's budget across forks.
For the reserve, a satellite now serves one plan at a time and reads its battery gauge after a restart. If its host
has lost the gauge too, it assumes that it has nothing to spare. For the budget, equal shares would starve a moving
cohort, in which 20 of 600 satellites do the work. A job with a budget therefore allows no second fork. That is
weaker: losing its leader for good ends the job.

### Pins replace per-tile stamps
A stamp per tile needs a new journal record and index. A satellite instead pins the ranges of each receipt in its
account, until a plan shows that the ground has decided that epoch. It deletes nothing on a plan that knows less than
it does.

### A lost tile returns to its former owner
Copying it again needs a route and a new kind of transfer. Handing the ownership back needs only a receipt.

### The planner runs in the time service's process
The design has the leading satellite plan. Its request is the snapshot that it built, and the planner is a pure
function, so the information and the charges are the same. Running it in the satellite's process costs each new leader
0.33 s of imports and 0.65 s to generate the contacts up to 6,000 s, before the planner's own caches. `pairwise` changes
leader hundreds of times. In the coordinator's process, the next epoch is also planned while the present one runs. For
that, reported shortfalls and accuracies enter the snapshot one epoch late.

### The queue is not journaled
Each satellite stores its own wake-up and parcels. A new coordinator polls them all, which rebuilds the queue. A
journal would add a replicated write to each of the thousands of hops.

## A bug that the first real run hid
Adding fields gave `Account` more than 15 keys, so MessagePack used another map header, and the journal's scanner no
longer recognized its frames. Every restart lost the account. One existing test failed, and the summary showed 600
unscheduled faults.
