# Testing the lease protocol

The lease protocol was designed with a model checker, which found 23 counterexamples. The model is not in this
repository, and the code differs from that
model in three ways. Epochs are unique over all forks. Pins and the highest delivered epoch replace per-tile stamps.
The battery gauge and one plan at a time replace energy allowances. The model therefore proves nothing about the
code, which had only run without faults. Three kinds of test now cover it: a directed test for each counterexample,
a restart after every step, and simulator seeds.

## The counterexamples

Each test passes its scenario with the production code, patches one rule out, and requires the failure. They are in
`tests/protocol/orbit/test_chain_rules.py` and `test_satellite_rules.py`; the table omits the prefix `test_`.

| Counterexample | Our rule | Test |
|---|---|---|
| `extends_head` | The ground commits only the part of a report that follows its head. | `duplicate_report_is_not_applied_twice` |
| `parent_hash` | The same; entries are matched by hash. | `ground_does_not_join_two_forks` |
| `lease_entry` | The same; a Lease is a link of the chain. The test disables the comparison of lease numbers. | `lease_entry_keeps_a_revoked_fork_from_committing` |
| `checkpoint` | One Delivery commits the rounds and their stored checkpoint. | `rounds_commit_only_with_their_checkpoint` |
| `new_term` | A notice ends the losing fork, and the ground revokes a lease without heartbeats. | `new_lease_follows_when_only_the_losing_fork_survives` |
| `plan_hash` | An epoch identifies one plan, and a leader takes only the reports of its epoch. | `report_of_another_plan_is_not_counted` |
| `fork_switch` | Epochs increase with time over all forks, so the surviving fork never has a lower one. | `satellite_serves_one_fork_after_another` |
| `plan_ownership` | A plan marks each range as owned or retained. | `former_owner_does_not_train_on_its_retained_copy` |
| `receipt_sync` | As under a ground leader. | `issue_receipt_before_sync` in `tests/simulation/test_seeded_bugs.py` |
| `receipt_stamp` | A durable pin precedes each receipt, also for a copy that was already held. | `other_fork_does_not_delete_a_tile_with_a_receipt` |
| `monotonic_stamp` | A satellite refuses an earlier plan, also after a restart. | `delayed_plan_does_not_shorten_a_pin` |
| `term_stamp` | A pin ends once the ground has decided its epoch. | `copy_of_an_abandoned_fork_is_freed` |
| `committed_release` | A copy is retained until its handoff is delivered. | `former_owner_waits_for_the_ground_to_commit` |
| `verified_release` | And until the owner has then reported the tile intact. | `former_owner_waits_for_the_owner_to_verify` |
| `release_stamp` | The owner saves the delivered epoch before that report. | `fork_with_an_older_notice_does_not_delete_a_verified_tile[True]` |
| `stamp_comparison` | A plan with an older delivered epoch deletes nothing. | The same, `[False]` |
| `satellite_allowance` | A satellite admits from the lesser of its own level and the plan's. A job with a budget has no standbys. | `satellite_counts_the_debits_of_every_fork`, `budget_allows_no_second_fork` |
| `expiry` | A leader stops at the expiry. No energy depends on that. | `leader_stops_when_its_lease_expires` |
| `statement_refund` | Nothing is refunded. With a budget, an unreachable leader ends the job. | `budget_of_an_unreachable_leader_is_not_granted_again` |
| `expired_refund` | Does not apply: there are no refunds. | |
| `restart_level` | The gauge survives the disk. Without one, the satellite assumes that it has no spare energy. | `wiped_satellite_reads_its_gauge` |
| `restart_allowance` | Does not apply: satellites make no statements of their spending. | |
| `link_arbitration` | A satellite admits one plan at a time. The gauge keeps its deadline. | `link_serves_one_plan_at_a_time` |

## Resuming

`test_resume.py` kills every node after one step, restarts them as `resume` does, and requires the same log bytes
and tensor files as the uninterrupted run. Its three jobs have a handover, a takeover with a fork, and a revocation.
Steps that change nothing durable give the same restart, so only one of them is tried. The test takes every seventh
of the rest; `RESUME_STEP_STRIDE=1` takes all. A step is one effect of the coordinator or one delivered message.
Crashes inside a satellite's handler are left to the simulator, which does not compare logs.

## Bugs

All of these are fixed, and `tests/protocol/orbit` has a directed test for each unless the table says otherwise.
Seeds are pinned too, but that is worth little: one change of the planner or of a store reordered every
interleaving, and five failing seeds then passed with their bugs still present.

| Effect | Cause | Fix | Found by |
|---|---|---|---|
| Wrong sum or crash | A leading satellite took a late report of the plan that it had executed before. | Reports are matched by epoch. | A seed |
| The committed owner deleted its tile | It had lost the tile, got a copy from an abandoned fork, and a provisional return took the tile away. | A return retains the owner's copy, as a handoff does. | 3000771 |
| Energy refunded | A stale disk after a lost gauge brought back an old account. | No account is trusted without a gauge. | 3000292 |
| Budget exceeded | The final report and the notices of a lease were in no commit, so the ground spent that energy again. | `Lease.bundle_energy_wh` | 3000190 |
| Budget exceeded | After a lost reply, both the last relay and the successor opened a handover. | With a budget, a relay leads only if the parcel cannot have arrived. | 3304615 |
| A processor used twice | The first call to a satellite without a gauge was a parcel, which lacked the deadline of the plans that had begun. | The sender passes it on. | 3304699 |
| Budget granted twice | Why a revocation ends the job was only in the coordinator's memory. | It follows from the log. | Resuming |
| A fault fired twice | A new time service advances the clock in epoch 0, which the fault schedule took for its own start. | An explicit flag. | Resuming |
| Another log after `resume` | A repeated call appended an empty Delivery. | It is left out. | Resuming |
| Traffic across a partition | A new time service went back to a time whose faults the hosts had discarded. | Faults are kept for their epoch, and a Succession advances the journal's time. | 3000135 |
| Parcels overlapped | A stale disk brought sent parcels back. | Overdue hops restart, and the gauge has a clock. | 3000107 |
| Parcels overlapped | A lost reply hid that an urgent parcel had used the link. | A failure restarts the contact's queue. | 3000192 |
| Parcels overlapped | A damaged manifest rolled the mailbox back. | A mailbox that is older than the last debit restarts its parcels. The first two conditions for that were too narrow. | 3000740, 3000604, 3106491 |
| Handoffs that `check` could not attribute | A leader that had lost its commit closed the plan again, and kept its transfers open. | It writes a Succession. | 3000195 |
| Parcels overlapped | A new time service could not poll a satellite, and later called it at a time before its last debit. | The satellite refuses, and gives its clock. | 3006457 |
| Traffic across a partition | Hosts answered a lagging time service with the faults of their own, later time. | Faults end by the service's time. | 3004919 |
| Traffic across a partition | After a rewind, the boundary at the start of a fault that had already fired was skipped. | It is due again. | 3001312 |
| A link or processor used twice | A satellite lost its gauge and disk during a plan, and admitted another. | Without a gauge, it idles until all begun plans have ended. | 3002382 |
| A plan after the expiry | The lease counted from the Grant's planned arrival, which was 30 s late. | It counts from the earlier of both arrivals. | 3007585 |
| Deadlock | A leader executed its interrupted plan again after another leader had begun a later epoch at the same time. | Only the newest epoch is rewound. | 3001145 |
| Livelock | Forks starved each other. See below. | The outranked leader steps down. | 3000353 |
| Endless takeovers | A dismissal overtook the state, which then made the satellite a standby again. | A dismissal is the last bundle of its epoch. | 3000183 |
| Satellites unavailable | Those of a revoked fork refused the new lease's plans without learning of it. | A refused plan raises the account's lease. | A directed test |
| A relay refused all parcels | Without a gauge and an account, it assumed an empty battery anew at each call. | It saves the assumption. | 3000144 |
| No revocation | Only the newest probe counted, and it was always still queued. No directed test. | Every probe counts. | Reading that trace |
| Copies never freed | An owner with any lost tile verified none. | Tiles are verified one by one. | 3000009 |
| Copies never freed | Each receipt extended all pins. | Pins expire by epoch. | 3000035 |
| The planner raised | The ground recorded an accuracy again after a lease. Only the seed is pinned. | The count never falls. | 3000021 |
| The job ended at its horizon | After a revocation all satellites were suspects, and the ground waited without a probe. | It probes them. | 3008714 |
| The planner raised | No satellite held a tile. Fixed in the leader's path. | It waits or gives the lease back. | 3000071 |

The first fix for the owner with a lost tile was wrong. A report's list of losses can be truncated to fit its hop,
so a tile that was absent from it need not be intact, and its last copy could have been released. No seed showed
that, because six satellites never fill a report. `Commit.truncated_reports` now names such owners.

The seeds also found nine false alarms of the checker.

### A valid handoff that the checker rejected

In seed 3405431, the job was killed after the commit of epoch 4 was journaled and before the leader saved it. The
rewound plan got no reports, so its second commit left both transfers open. After a handover, their target issued a
receipt, and epoch 5 handed the tiles off. The plan is in that commit's hash chain and ships exactly those tiles, but
the checker reported `unplanned-handoff`. It searched the tree of ownership, which has only one commit for each epoch.

The checker now follows the hash chain back to the plan. It rejects the handoff if a Lease, another leader's commit or a
Succession other than a handover lies in between, which it did not check for earlier plans before. The history of
3000195 would now pass too; its directed test asserts the Succession itself.

Writing a Succession after such a commit, as for 3000195, was rejected. It discards valid transfers, and after a second
rewind the leader sees only the last journaled commit, so it cannot tell that an earlier one differed.

### Forks that meet

At first only the ground resolved forks, when a checkpoint of one committed. That is prompt on fast downlinks. By
accident, all jobs once inherited 5 Mbit/s downlinks, where a checkpoint takes 43 s. Up to five connected forks then
took each other's satellites and standbys, which caused further takeovers without any fault, and their checkpoints
filled the downlinks. Seed 3000353 still had four leaders after 1,000 s.

A satellite now remembers a plan that it refused because it was occupied, and reports it to its own leader. A leader
whose (lease, delivered epoch, rounds, satellite) stays lower for 15 s, without a new commit on the ground, steps
down and withdraws its reports. A leader's rank never falls, so two cannot concede to each other. On 13 seeds that had
failed, this change alone reduced the epochs from 1,080 to 520 and the failures from 2 to 0. Seeds with a revocation
rose from 2 to 5: the ground sometimes commits the fork that has conceded. Letting the ground choose a fork from
the heartbeats was not built, because it does nothing out of ground reach.

The first limit on recovery was 60 epochs. It counted the epochs of all forks, and so shrank with their number. It
is now the job's horizon: 1,200 s, or 2,400 s on slow links, where faults begin in the first 300 s at most. The
livelock failed under both limits.

## Results

Each run is of the seeds 3,000,000 to 3,009,999, and takes about 4.5 hours of one core.

| Commit | Passed | Failures |
|---|---|---|
| dc35dd7 | 9,984 | 15 pass with their fixes applied to that commit. For 3000156, see below. |
| 5e8efbf | 9,999 | 3001312, which passes with its fix. |
| aba8964 | 9,999 | 3008714, which passes with its fix. The range was not run again after it. |

At 1942a12, after the last of those fixes, the 10,013 new seeds from 3,200,000 on all passed.

The run at aba8964 had 181,899 epochs. The table counts its seeds.

| Situation | Seeds |
|---|---|
| A fork | 6,204 |
| Plans that overlap in time | 5,283 |
| A takeover | 5,236 |
| A handover | 3,697 |
| A revocation | 5,035 |
| A lease given back | 2,980 |
| A tile returned to a former owner | 3,406 |
| A tile handed on twice before a commit on the ground | 5,909 |
| A handoff on a lost fork | 4,203 |
| A deletion on a lost fork | 2,148 |
| A fragmented checkpoint; fragmented weights | 888; 906 |

**Seed 3000156 at dc35dd7 had a drained leader.** In a job with low energy, the leader spent 900 s on short
waits and rounds of its own, so the others got no plan and never freed their surplus copies. The leader had 0.14 Wh to
spare, too little to broadcast, while the others had up to 13 Wh. The simulator skips the path search in four fifths of
the seeds and stops its random handovers after the faults, and the planner had no other rule that moves a leader.
With a handover from a leader that has less than a tenth of the median spare energy, the seed recovers at 169 s on dc35dd7.
That rule was first put into the simulator, where it could hide a stall of the product. The planner now relieves a
drained leader itself, and the simulator's copy is gone.

After the changes in `resume-under-a-lease.md` and `last-copies.md`, 4,298 of 4,300 new seeds between
3,300,000 and 3,305,199 passed, on several commits. The other two, 3304615 and 3304699, are in the table of bugs. After
their fixes, the 2,600 seeds 3,306,000 to 3,307,499 and 3,308,000 to 3,309,099 passed.

**Seed 3409798 at 67d81eb was a false `uncharged-energy` of the checker.** Satellites 2 and 5 sent each other a parcel
over the same interval. Satellite 2 failed to save its debit for the reception, so it refused the parcel, and satellite 5
rerouted it. A receiver that refuses owes nothing. But the checker matched debits to receptions by interval alone, took
the debit for sending as proof of a reception, and expected 120 W. It now also requires the debit's key to name the
reception of that parcel. The old match also let a node use a parcel on the evidence of an unrelated debit, which is now a
`causality` violation. Ignoring only the debits for sending would still confuse two simultaneous receptions.
`tests/checker/test_orbit.py` has the tests. The protocol and the records are unchanged.

**Not fixed:** with an allowance of 130 Wh instead of 190 Wh in the ground-led low-energy jobs, 1 of 150 seeds (561) did not
restore 94 tiles within 30 epochs, while the policy's moves went on. That setting was only tried to get more refusals.

**Seed 3402795 sent one Grant in two overlapping transmissions.** Term 8 could not poll a satellite, transmitted the Grant
until 52.74 s, and was deposed before it stored the acknowledgement. A satellite's transmission stores its clock with the
debit, but the ground's stored nothing. Term 9 therefore started at 52.52 s, polled that satellite, received its parcel, and
answered with a notice that preempted the Grant. Now the time service appends an empty Delivery before an uplink if a
satellite's status is unknown outside the scheduled faults. The seeds 3,410,000 to 3,410,299 passed with this change.
Appending before every uplink was rejected because it changes the logs of runs without faults. That left one case, which
was [shown and fixed later](bugs/old-disk-overlaps-uplink.md): a stale disk restores a parcel during such a failover, although every status was known.
