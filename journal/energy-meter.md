# A meter for the energy budget

## The problem
[Reservations inside the lease protocol](lease-limits.md) enforced `training.energy_budget_wh`. They needed one spender at a time, so a
budget disabled standbys and most detours, and a lost leader kept half of what remained. The ground cannot tell a dead leader from one
that is cut off and spending, so no protocol avoids that. Repairs within a round would have needed yet more reservations.

## The decision
The budget limits the experiment, as the horizon does. The time service already runs every plan and hop of every fork, so it counts them.

**Invariant:** nothing is debited before the log has its charge, and the charges never exceed the budget. `GroundLog._append_entry` is the
only place that enforces it. The stop is an exception there, which ends the job in the middle of a call. Calls were already repeatable
after a crash, so `resume` needs nothing new: a job that was stopped before a hop, a step or a plan then gives the same versions as one that was not.

The meter went in first, beside the reservations, and the simulator compared it with the debits after every event. Then the reservations went:
856 lines of source were deleted, and 224 added.

## Charges for hops
| Option | Why not |
|---|---|
| Each satellite asks the service before its debit | It is exact without refunds, but costs two appends and two round trips a hop. Steps do use it, since only the standby knows when its processor is free. |
| **The service charges both ends before the hop, and refunds a refusal** | Kept. One append a hop. |
| The same without refunds | A drained relay retries a checkpoint every 30 s, and each try would cost the budget a whole hop. |
| Log the debits afterwards, in batches | A crash of the coordinator would lose a batch, and the budget could be exceeded. |
| Log charges only under a budget | That was my plan. But the summary now takes the bundles' energy from the log, which replaces a sync of the history for each debit and their replication to etcd. A budget that `resume` adds also needs no history then. |

A term refunds only what it has charged itself. If an earlier term charged the hop, a satellite may have debited it and then lost its disk.
So a kill in the middle of a hop can leave a charge that nobody debited. The meter errs only upwards.

## What a job without a budget pays
It builds no `EnergyMeter`, but it logs the charges. This is one job of 18 satellites with two standbys and about 3.8 hops a round, under
`strace`, against release 0.4.0. `ground.round_overhead_s` was 0, to leave out [the evaluations](bugs/ground-overhead-omitted-in-orbit.md).
Each cell is one run of about 40 rounds. The cores were too loaded to compare wall times: one untraced pair on one host took 25.7 s
for 38 rounds before, and 23.5 s for 41 rounds now, with 12.1 s and 14.6 s of CPU time.

| Per round | One host, 0.4.0 | One host, now | Three hosts, 0.4.0 | Three hosts, now |
|---|---|---|---|---|
| `fsync` and `fdatasync` calls | 88.6 | 86.2 | 107.4 | 109.3 |
| etcd transactions | | | 10.4 | 10.4 |
| etcd keys written | | | 20.9 | 30.3 |

"Now" includes other changes. On three hosts, host 0's new mirror syncs every log entry, of which 3.8 a round are charges. A log entry
has more etcd keys than a replicated debit had.

## Settling a plan
A plan is charged in full, with `Schedule.allowance_wh` for each satellite that acts. A commit with reports settles it at `Commit.energy_wh`.

- A report states the *unused* allowance, not the used one. Every way to lose information then charges more: a lost report, an amendment's
  report, or a wiped disk.
- A satellite's commit settles only once another entry extends it. Before that, a rewind can execute its plan again.
- A satellite spends its allowance only until it reports. Repairs after the report will need a second report, or the rest charged.
- **Wrong guess.** I recorded such a debit as a second `Debited` event of the plan. The checker takes each of those for the start of another
  execution, and 33 of 96 seeds failed with `wrong-nominal-size`. It is now a `LoadDebited` event.

No real plan has an allowance yet. Two things must follow when one does. `predict_commit` assumes that all of it is used, so planning ahead
would miss its cache. And the summary's reserve margin in orbit counts plans and charges, but no allowances.

## Aiming for the budget
Deleting the limits also deleted behaviour that had nothing to do with enforcement. Existing tests showed the first two.

| Loss | Replacement |
|---|---|
| On a 3 kbit/s uplink, each notice cost 5.6% of a budget of 1 Wh. The meter stopped the job after 4 of its 9 rounds. | Routine answers get 1% of the budget for each lease. |
| A probe during a brief pass of 300 bit/s needed 1 Wh. | A probe that the ground cannot afford waits up to `training.max_contact_wait_s`. Waiting without a bound was the known issue of the job that idles to its horizon. |
| A leader used to wait at its limit between two passes. Now it can spend the whole budget there, while it leaves out checkpoints because a later one would arrive as soon. The target needs three. | It leaves out none if the budget would end before the later one. |
| During a station outage of 300 s, relays retried every checkpoint unknown to the leader. The meter stopped the job with 37 of 40 rounds undelivered. | While an answer is overdue, the leader counts four retries for each report. That job now delivers all of its 32 rounds, but leaves 3 of 15 Wh unspent. My first version also did so when the ground had omitted the answer. |
| Standbys now run under a budget. The forecast omitted their energy: 4.98 Wh instead of 6.22 Wh, with slow steps. | It includes their steps and one hop of each sum: 6.44 Wh. The leader also keeps one epoch of that in reserve. |

I did not keep the leader's account of plans that a crash has undone, nor the ground's requests for a lost lease's total. Both only
sharpened an estimate. Without them the meter, not the leader, may end such a job, and its last rounds wait in orbit for a higher budget.

## Results
In a mesh of four satellites, 1.4 times the need reaches the target after one or two leaders that never return
(`tests/protocol/orbit/test_energy_meter.py`).

This is `rings` under `planned`, with 600 satellites and 1,000 tiles each. The need is `energy_wh` without a fault or a budget. The leader
crashes for good at half of that run's mission time, and the budget is twice the need. `check` passed on each run. The first two precede the estimate of retries.

| Seed | Need | Mission time without the fault | With it | `energy_wh` with it |
|---|---|---|---|---|
| 0 | 513 Wh | 2,181 s | 2,075 s | 398 Wh |
| 1 | 539 Wh | 3,414 s | 6,759 s | 552 Wh |
| 2 | 803 Wh | 2,754 s | 12,420 s, with one kill and `resume` | 1,252 Wh |

No standby took over in any of the three, so each waited for a revocation: until 1,328 s, 3,893 s and 7,966 s. After the target, the ground polls the lost
leader until `cluster.restoration_timeout_s`. I ended that with `resume --finish` in seed 0, and set the timeout to 10 s in the others.

In the simulator, 800 seeds from 4,000,000, 350 from 3,000,000 and 200 from 7,000,000 passed, with the meter compared with the debits after
every event. The last 200 of the first range and 100 of the third ran on the final code.

## The allowance was deleted

No plan ever granted one. The repair that was built is an amendment, which is a logged plan, so the meter charges it like any other. A leader in orbit omits an amendment
that its estimate of the budget does not cover. The allowance and its checks are in e44cc8d8.
