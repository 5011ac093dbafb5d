# Leases that survive failures

## The problem
In `rings`, 5% of failed contacts made the job miss a horizon of five times its usual length. With random faults, six
satellites led at once. The first step was to read the logs of four such runs (1,000 tiles a satellite, target 0.8, seed 0).

| What the logs showed | Extent |
|---|---|
| One lost heartbeat and one lost probe revoked a healthy leader, at 95 s in one run and 392 s in another. Nobody told it, so it kept its stock and trained on for hundreds of seconds, while the new lease started from almost nothing. | The first thing that went wrong in three of the four runs |
| A handover whose relay had failed took the earliest detour, however late. The state then travelled for the rest of the run, and nobody led. | All progress after 1,572 s in one run |
| The path search removed every suspect for 1.5 orbits. A leader that has moved on never probes its suspects again, so a few of them cut every ring for good. The planner then gave the lease back, and the ground led rounds of 1,100 to 1,600 s. | 2,400 s in one run, and 4,400 s in a later one |
| No standby took over in `rings`, because a cohort of under 40 has none. | See "Standbys in small cohorts" |

**A wrong guess:** that revocations were the whole cause. With them switched off, `rings` still missed its target, through the second
and third row. The study of the lease rules had foreseen neither.

## The model came first
`benchmarks/lease_model` extends the earlier model of the chain, and adds one of the roles and one of the model's supply.

| Model | Bounds | Coverage |
|---|---|---|
| `roles` | 3 satellites, 2 rounds, 2 bundles, a fault and a rescuer | 1,290,519 states |
| `roles` | 3 satellites, 1 round, 4 bundles | 126,044 states |
| `roles` | 5 satellites, 2 standbys, 8 rounds, 10 bundles, 2 faults, 2 rescuers | 100,000 walks |
| `roles` | 4 satellites, 2 standbys, 1 round, 4 bundles, no handover | 478,810 states |
| `supply` | 3 satellites, 2 faults, 2 rescuers | 149,222 states |
| `chain` | 2 plans | 26,511 states |

The first and third rows were run before one rule was relaxed (a standby whose state is still on its way may resign too). The second row was repeated after it.
The fourth row and 20,000 further walks were run on the final rules.

Each hole of the study has a clause, and a counterexample without it:

| Hole | Clause | Steps |
|---|---|---|
| An unconfirmed handover or an old disk copies a role | `unconfirmed_handover`, `old_disk` | 7, 7 |
| Failures use up the standbys | `rescue` | 1 |
| Merged forks count a tile twice, or give it two owners | `separate_sums`, `separate_handoffs` | 3, 7 |
| A dead leader's rank stops the only live one | `rank_expiry` | 4 |
| The ground commits the loser's report | `loser_keeps_state` | 6 |
| Two lease numbers lose a tile | `lease_entry` | 6 |
| Rescuers multiply, or beat a longer fork | `rescuer_without_standbys`, `probation` | 5, 5 |
| Two forks spend the budget | `meter` | 5 |
| A kept model is older than the version, or of another fork | `named_checkpoint` | 4 |
| No keeper is reachable | `uplink_fallback` | 1 |
| A broadcast is not the published model | `published_model` | 4 |

The model found a twelfth hole, `used_appointment`. A standby takes over and hands over. Its old leader's next routine
update then makes it a standby again, so one role has become two. A satellite now refuses every appointment from before its last takeover.

Letting the first standby keep the second needs one more clause, `final_resignation`. Without it, the second can resign from the old leader, which recruits another,
and then follow the first. Random walks never found that trace of 11 steps; the exhaustive search did.

Three results are weaker than they look. `meter` only shows that a budget needs a count over all forks, which the meter already is, so the
study's hole about budgets is gone. `probation` assumes that the ground knows the longest fork, where the product has a timeout. The counterexamples of
`supply` restate their clauses more than they discover anything.

## Decisions

### Checkpoints are kept, not broadcasts
| Option | Cost |
|---|---|
| Trainers pin one broadcast for each checkpoint, as the study proposed | A write of the model on every trainer. The chain would go on from weights that no version has, so `check` would need a weaker rule. Not built. |
| The first and last three satellites of a checkpoint's route keep it, and a neighbor gets a copy if the route is short (chosen) | One crosslink hop for some checkpoints. A keeper sends the original parcels on, so `check` follows them with its present rules. |

The ground asks the keeper itself, beside the Grant. Its earliest route to the keeper is never slower than one through the holder, and no satellite needs a new timer.

### The probation is two probe timeouts
The first version let it last as long as the silent leader might have led beyond the committed head. That includes time in which no station was in view.
In `test_probe_waits_for_the_end_of_a_brief_slow_uplink`, the rescuer stayed quiet for 150 s and spent the budget before its third version. That time is now only the upper bound.

Timeouts between rescuers do not double. Each is a tenth of the mission time, so they already grow geometrically.

### Forks are ranked by samples, not by their notices
The old rank put the newer notice first. A rescuer always has the newest one, so it would have stopped every longer fork. A notice now counts only
if it proves that the other fork is abandoned. Ranking by samples alone let an abandoned fork stop the committed one for 36 s in a test, so a leader with the newer
notice first gives its rival an epoch to learn that.

### A rescuer is logged as a `Lease` that is no link
A link would abandon the silent leader's fork, and a second lease number can lose a tile (`lease_entry`). Without any entry, `check` could not tell a rescuer from a satellite that invented its Grant.

### Standbys in small cohorts
Tried with one standby in every cohort of three or more, and no limit on recruiting, in `sparse` with 562 random faults an hour. In a chain, a standby
is cut off from its leader as often as the leader fails. The forks then drift apart and never meet. The run had 13 rounds on its newest fork after 2,076 s, against about 60 without
standbys, and was stopped. Small cohorts still have none.

### After a takeover
In a mesh of 120 with three faults an epoch, both standbys took over within 11 s in six cases of one run, because the first one's plan went through the failed leader.
The new leader also had no standby until its next routine notice. It now plans without its predecessor, tells the other standby by bundle, and asks for a notice every 10 s until it may recruit.
At 600 satellites, the new leader was still struck within those 15 to 25 s in several runs, and each time cost 60 to 105 s. It therefore keeps the other standby.

### An isolated leader needs two reviews
In `water_only` with random faults, a leader restarted with 123 stale suspects, and at once returned the lease. The ground then led a round of its own while it probed, and
the next lease came 750 s later. An outage now restarts the review, two reviews must agree, and the probing ground starts no round.

## Measurements
These runs were made while the rules and the planner still changed, with one or two seeds for each row. They are not a benchmark of the release.
The ratio is the time to the target, divided by that of the same seed without faults.

| World and faults | Ratio | Limit | Verdict |
|---|---|---|---|
| `sparse`, 5% of contacts fail | 2.03, 0.98 (seeds 200, 201) | 2.8 | Holds in these two runs. |
| `sparse`, one random fault an epoch | 11.8 (seed 200). Seed 201 was stopped at 6.4, at accuracy 0.69. | 3 | **Misses.** |
| `rings`, 5% of contacts fail | From 1.1 to over 3.4, on earlier commits | 2.8 | **Not verified.** The slow runs returned to the ground when the planner dropped its stock of tiles. That was changed afterwards. |
| `rings`, one random fault an epoch | Accuracy 0.14 after 7,000 to 9,000 s, on earlier commits | 3 | **Misses the target.** |
| `ocean`, the leader is lost | 1.17, and 1.29 if its standbys are lost too (seed 0) | | `check` passes. |
| `water_only`, three random faults an epoch | 1.90 (seed 200) | 1.7 | **Misses.** |

The scripts `lease_revoked_during_its_uplink` and `model_uplinked_to_failed_satellites` both exit 0 at a85669a5, with 131 s and 957 s without a version. One uplink takes 800 s.

Of 150 new simulator seeds, three failed with one `IndexError` in `stopping.py`, which has a regression test now. After the fix, 228 more passed:
100 `orbit`, 40 `budget`, 40 `custody`, 24 `strict` and 24 `world`.

## Bugs on the way
- A dead link delayed a bundle's *predicted* arrival by 120 s, although parcels never wait for a prediction. The leader thought its reports were in flight, and sent none.
- A report after an outage depended on lost ones. The rule that makes it self-contained looked for suspects, and a dead link no longer makes any.
- A leader that resumed after conceding took its own plan for a rival's when the job was restarted in that epoch. It now saves the resumption first.
