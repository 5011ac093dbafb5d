# Leads on stalls of the lease

The independent tests of split meshes and of three machines left suspicions without a script, at commit 1e7ce313. This file has the verdict on each. Times are mission times.

## Split meshes
| Lead | Verdict | Evidence |
|---|---|---|
| 5. Rescuers share one probation, which can be long for a holder that was never heard. | Fixed in 7637cd23 | In `sparse` with outages, seed 322, the ground's log has a new end for each rescuer: 10 s after the search for the unheard holder, and later 22 to 361 s. The model `probations` has both rules. |
| 6. Timeouts inflate the waits for contacts. | Fixed in 7637cd23 | `test_wait_for_a_station_does_not_lengthen_the_timeout_of_a_probe` |
| 7. Old bundles redirect the ground. | [Fixed](bugs/ground-watches-former-leader.md) | The model `watch`, and `tests/protocol/orbit/test_heartbeats.py` |
| 8. A late Grant starts a fork, which evicts the live fork's reports or displaces its handover. | Fixed | Relays keep the newest checkpoints of each origin, and the model has the clause `abandoned_fork_yields`. A relay now also drops a Grant that precedes a committed checkpoint: `test_relay_drops_a_grant_that_precedes_a_committed_checkpoint`. A Grant whose relays have not heard of that commit still starts a fork, which cannot be committed. |
| 9. A round that lacks one class is discarded. | No bug | That a commit has every class of its plan is a promise. The tester's own trial without the rule gained nothing in total. |
| 10. The path expects every suspect back in 120 s, and is not searched again when one cuts it. | Refuted as a stall. One consequence is [fixed](bugs/suspects-end-carried-tiles.md). | A path is searched again when its successor is silent and due. Letting suspects stay down gave [1.00 on six seeds](loss-containment.md#a-lost-third), and searching every 30 s [no gain above the noise](bundle-delivery.md#whole-runs). In 12 satellites whose only lasting link to most classes crashed for good, the job reached its target at 252 s, or at 406 s if the leader's group had no later pass, against 178 s with that link removed from the table. |
| 11. A failed handover makes no suspect. | [Fixed](bugs/handover-waits-for-crashed-successor.md) | `test_leader_plans_without_the_successor_that_it_could_not_reach` |
| 11. Without a route to its successor, the leader gives the lease back. | True, but no stall | The planner names only a connected successor. None of about 550 handovers in two runs of `rings` with random faults returned the lease. With a scripted successor without any route, the ground granted a new lease, and no two versions were over 9 s apart, against rounds of 8 s. |
| 12. The ground uplinks a model to a relay that has opened a Grant. | Fixed in 2aa7a419, if a checkpoint holder is much sooner | `test_checkpoint_holder_becomes_the_rescuer_if_the_model_cannot_leave_it`. Without one, the model is still uplinked, since the ground has committed it. |
| 13. `rings` with outages is slow to run. | Profiled | See [below](#where-the-wall-clock-time-goes). |

## Three machines
**Lead 2: half of the healthy satellites are silent while a host is out. Refuted.** A host has consecutive satellites, and so a third of the planes. Without them, the mesh falls into two halves for a minute at a time.
In `water_only`, seed 0, sat400 to sat599 crashed from 40 to 300 s. From 45 to 97 s, 415 to 422 satellites were silent, as on the machines. The true component of the leader had 173 to 179 members then, and 178 to 185 answered.
Once the halves were linked again, over 360 answered within 10 s. The same crash of another third gave 207 to 217 silent satellites for most of its time.

**Lead 3: a rescuer returns its lease, and the ground leads rounds of 180 s.** [Fixed](bugs/lease-ends-after-suspects-return.md). Its reproduction also showed that the ground [tried only failed rescuers](bugs/ground-tries-failed-region.md).

## Simulator seed 7001009
It was [no stall](bugs/recovery-exceeds-60-epochs.md): it exceeded a bound in epochs while its checkpoints crossed a slow downlink. It passes at 39133726, with the oracle for progress in mission time. Its events differ there.

## The failure benchmark
These are the rows that had missed their target or had been stopped. Each run was made once, since it is deterministic, and `check` passed on all that finished.

| Faults | Fleet | Seed | Commit | Result |
|---|---|---|---|---|
| Random | `sparse` | 200 | 8001d900 | Reached at 4,308 s |
| 15% down | `sparse` | 313, 322 | 8001d900 | Reached at 2,498 s and 8,413 s |
| 15% down | `rings` | 301 | 8001d900 | Stopped at 6,730 s and an accuracy of 0.62 |
| Random | `rings` | 200, 201 | 8001d900 | **Missed**, with best accuracies of 0.849 and 0.831 |
| Random | `rings` | 200, 201 | 0cc93ba8 | Reached at 19,237 s; **missed**, with 0.806 |
| Random | `rings` | 200, 203 | db180ffd with the source change of 77863f11 | **Missed**, with test accuracies of 0.819 and 0.830 |
| Random | `rings` | 201, 202 | The same | Reached at 28,420 s and 28,737 s |
| 15% down | `rings` | 302 | The same | **Missed**. The best version had 0.842, and the last 0.60. |

**`rings` still misses its target**, on about half of the seeds with random faults. [Keeping the carried tiles](bugs/suspects-end-carried-tiles.md) removes one traced stall, but these runs show no gain: seed 200 had reached its target before it.
The other rows were not run again.

### What stands in the way
**Random faults in `rings`.** Three quarters of the faults strike a hop with tiles, one every 6 s of a plan, and each lasts 60 s on average. A rendezvous of two planes therefore yields a few dozen tiles of a class, and the leader misses most of the handovers that its path is planned for.
At 7,624 s the leader of seed 201 moved to another plane, as planned, but the faults cut the tiles that were to follow. It left about 400 collected tiles behind, and had not collected as many again 9,000 s later.
The path assumes the full rate of a link. A trial on 77863f11 assumed a quarter of that rate while rounds lose updates. Seed 202 then reached its target at 14,778 s instead of 28,737 s, but seed 201 missed it.
One run takes 20 minutes and varies about twofold, so that decides nothing, and the trial is not in the product.

**A needless rescuer in `rings`.** With outages, seed 301, the leader's heartbeat was late, and a rescuer in the neighboring plane was committed at 535 s. The healthy leader did not hear of that for over 3,400 s, and trained over 80,000 samples in vain.

**Suspects that accumulate in `rings`.** With outages, seed 302 had 0.84 at 6,100 s. A rescuer with 28 suspects then ended its lease, and the ground led without a round until 11,831 s.
It granted the next lease without carried tiles, and with 64 suspects. That leader trained 340 rounds, while the accuracy fell to 0.63. The suspects rose to 97, since few of them are ever probed again.
The one review of that lease chose no carried tiles even without its suspects. Letting a suspect expire that nobody has probed is untried, and so is why those rounds were not skipped.

**A distant holder in `sparse`.** On seed 322, nobody led the committed fork from 1,442 to 4,845 s. The holder answered, and so was not replaced, but it had drifted away from the stations. Three deliveries of its model failed, and the ground learned of each after 330 to 2,060 s.
A new rescuer's uplink would have taken about as long as each repetition. A holder that asked again by itself would save about one way of each round trip. That is not built.

### Where the wall-clock time goes
These are 20 s of samples of py-spy in each of two runs of `rings` at 8001d900, on a busy machine.

| Share of the samples | With outages | With random faults |
|---|---|---|
| Syncing files | 38% | 33% |
| The planner | 6% | 15% |
| Finding a parcel's gaps on its link | 5% | under 5% |

No function other than the syncs has over 6% by itself, so there is no cheap gain in the code. With the output directory in memory (`/dev/shm`), a run with random faults took about 1,200 s instead of 2,700 s, but that run also had a higher priority.
