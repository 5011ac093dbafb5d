# The rules of the lease protocol

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.
The code now says *carried tiles* for a stock, *leadership transfer* for a handover, and *lease renewal* for the ground's notice.

## A lease

1. The ground logs a *lease* and uplinks it with the committed state. An untrained model follows from the seed, so
   it is not sent. A pretrained one is sent once, as float32, unless it is preinstalled. A later lease gets its model from orbit if it can.
2. The satellite that holds the lease runs the epochs. Its plans and commits are *provisional*: each names the hash
   of the entry before it, and none has yet changed anything on the ground.
3. The leader sends its entries to the ground with a *checkpoint*, which is the published model rounded to 8 bits.
4. The ground commits the entries if they extend its log under the current lease. It evaluates the checkpoint
   exactly as it arrived, and that makes a version. Rounds are committed only up to a checkpoint. The version's
   time is `ground.round_overhead_s` after the checkpoint's arrival. The leader trains on meanwhile.
5. When three consecutive versions meet the target, the mission time stops and the ground tells the leader. The
   rounds since the last of those checkpoints are surplus. The summary's `energy_wh` includes their energy up to that time, and `energy_after_target_wh` has the rest.

The leader never waits for the ground. It sends a *heartbeat* every 10 s, or after each tenth of the mission time
so far if that is longer. After 640 epochs, it also sends one every 64 epochs. While rounds lose updates and the ground keeps
answering, the interval stays at 10 s, so a lost leader is replaced sooner. The ground answers with a *notice*, which says what is committed and how accurate the
versions are. A notice also renews the lease for four orbits.

A leader that gives its lease back sends a final report. It keeps its state until the ground has that report, and
sends it again when a probe shows that it was lost.

A lease stays open if the horizon passes first, so `resume` with a later horizon delivers its rounds. It is revoked when
the contact or sunlight table has no further downlink.

Every policy sends checkpoints by the same rule. The next one is due when the round count has grown by 2% or by 20, or the
mission time by 4%. It is skipped if earlier checkpoints would delay it by more than 2% of the mission time.

## Bundles

Leases, checkpoints, heartbeats, notices and the state for other satellites are *bundles*. A bundle takes the route
with the earliest arrival, and may wait on a relay for a later contact. One that would occupy a link for over 30 s is
cut into *parcels*, which use different stations and passes. They are halved, up to 256 parcels, while they have no route or would
wait over an orbit for longer contacts.

Each relay syncs a parcel to its disk before the sender drops it. If a hop fails, the sender tries another route,
and prefers another station. A leader also avoids a station from which its last notice failed to leave.
A lease avoids the relays of an earlier one that got no answer.
A parcel uses a link only while no plan's hop does, so heavy tile traffic delays checkpoints. A parcel without
tensors interrupts the others. Both ends pay for every hop, and refuse one that would touch their reserve.
A relay that cannot afford a part of a checkpoint keeps it until it has recharged, and serves the oldest first. The
leader sends no further checkpoint while parts of an overdue one are still arriving.
A relay drops a waiting checkpoint once a station tells it that a newer one has been accepted.
A checkpoint is left out if one from five checkpoint intervals later would reach the ground about as soon,
unless the energy budget would end before that one.
The planner leaves the energy for two checkpoints to every satellite that will see a station within 15 minutes.

## Standbys and handovers

In a large enough group, two connected satellites stand by. They do not train. The leader sends them each round's sum,
and they repeat the step. Tiles use the links from the leader and to the standbys for at most half of each epoch.
A new standby first receives the server's whole state. While any satellite is a suspect, the second standby is the one within
three hops whose orbital plane is farthest from the leader's, so that one partition rarely contains all three.

The two standbys' roles move, but are never copied, so failures cannot multiply the leaders:

- A leader replaces a standby only once that has confirmed its dismissal, or the ground has committed a later epoch.
- A satellite that starts to lead after a failure recruits no standby until the ground has committed its succession.
  Until then it sends a heartbeat every 10 s, as far as contacts allow. A standby that takes over keeps the other standby.

When contacts or batteries call for another leader, the state travels to it as a bundle. Training pauses until it
arrives.

## Forks

A standby cannot tell a failed leader from one that it cannot reach, and neither can the ground. Two satellites may
therefore lead at once, each on its own *fork*. The ground commits the fork that extends its log first, and a notice stops the
other. That fork's rounds are *abandoned*, and its energy is charged in full. Nothing of it is merged.

Forks that meet do not wait for the ground. A satellite that is busy with one fork's plan reports the other's rank to its leader.
The leader whose fork has trained on fewer samples stops planning, but keeps its state. It leads again if no plan reaches it for
20 s and two epochs. That timeout doubles each time, up to eight times its length.

## Rescuers

Silence alone never ends a lease. The heartbeat of a fork that can no longer be committed does not count. If a heartbeat is overdue, the ground sends a probe. If that is not answered, the planner
chooses a *rescuer*: a satellite that leads under the same lease, from the last committed version, with an empty optimizer.
Its step size and its average of the weights continue where they were.
While rounds lose updates, the ground prefers a satellite of the same group that has kept the last version, since that needs only one bundle.
If the rescuer stays silent too, the ground chooses the next one.

A rescuer's first report would abandon whatever the silent leader has done since its last one. The rescuer therefore trains, but sends
no report, during a *probation* of two probe timeouts. The probation is never longer than the time since the last committed epoch.

The ground revokes the lease of a silent leader only if the planner prefers the ground to every rescuer, or if the lease has expired.

### The model of a new leader

The first three and the last three satellites on a checkpoint's route keep it. If fewer than two relays get all of it, the leader
also *deposits* a copy with a neighbor, unless that costs over twice the energy of the downlink.

1. The ground sends the new leader the committed state without the model. It also asks the nearest satellite that has kept the last
   version to send that on, unless an uplink would be much sooner.
2. A new leader without the model asks the ground for it, which proves that it runs.
3. If the copy does not arrive, the ground asks the next satellite. If none is left, it uplinks the model, and later only the parcels that were lost.

Only a job's first lease is uplinked with its model at once. An uplink ends when the new leader does not answer, or when the silent leader's report arrives.

## Failures

| Situation | Outcome |
|---|---|
| The leader stops | The first standby takes over if no plan arrives within a few seconds of the deadline, or of the next contact that could bring one. The open round is lost. |
| The leader returns | It goes on leading if its standbys' timeout has not expired. Otherwise it waits for 10 s and one epoch, and leads again only if no other leader's plan reaches it. |
| The leader fails during three epochs in a row | It hands over to a neighbor. |
| The leader and its standbys are lost | The ground sends a rescuer. |
| A successor is unreachable | The relay that holds its state leads instead. It first tries other routes to the successor, if they are not much slower. A relay that holds only some parcels of the state tells the former leader, which has kept a copy and leads again. |
| Failures separate the leader from satellites with more classes, or as many classes and more tiles | If two reviews 60 s apart find that, it gives the lease back, once stations can soon uplink the model to both groups. A leader that lacks classes defers for at most 600 s more, and then needs an uplink only to the other group. The ground probes the others, and grants the lease among them if they answer. The optimizer starts again. Each such return makes the next wait four times as long. |
| All stations are out | Training goes on. The lease stays until it expires, because no probe can leave. A stopped `coordinator` ends no lease. The leader later sends again what was lost. |
| A partition separates the leader from a standby | Both lead, and the chain forks. |
| A new owner loses a tile before the former one has deleted it | The tile passes back to the former owner. |

The promises hold on every fork:

- **P1.** A former owner keeps its copy until the ground has committed the handoff, and the new owner has since
  reported the tile intact. A satellite that has issued a receipt keeps the tile until the ground has decided that
  epoch. These copies count against `data.storage_bytes`.
- **P2.** Only the ground makes versions.
- **P3.** A satellite trains only on the tiles that the plan's own fork assigns to it.
- **P4.** A satellite serves one plan at a time, and debits everything from its own account. After a disk fault it
  reads its battery gauge. A leader's levels are only estimates, which the reports correct.

## The energy budget

`training.energy_budget_wh` limits the experiment, as `training.horizon_s` does. It bounds what all satellites together
spend besides their idle load: hops, training, the server's steps and bundles. No satellite could enforce that sum,
because none knows what the others have spent. Each satellite enforces only its own reserve (P4).

A *meter* outside the mission enforces the budget. The commit log has a charge for every action before a satellite
debits it, on every fork. If the next charge does not fit, the job stops with the outcome `infeasible`, and any lease
stays open. `resume --set training.energy_budget_wh=...` with a higher budget continues from that action, and delivers the
rounds that were still in orbit. If the target was already reached, the stop ends only the surplus rounds or the restoration.

| Action | Charge |
|---|---|
| A plan | All its actions. Its commit refunds those that satellites report as refused. A satellite that does not report is charged in full. |
| A parcel's hop | The energy of both ends. A refusal is refunded. |
| A standby's step | Its energy. |

No node reads the meter. A run that reaches its target is therefore one that real satellites could have flown, and a budget
disables no standby, retry or detour. The nodes aim for the budget with what they know:

- A leader counts the commits of its chain, its bundles and standbys, and what the ground's bundles have cost. It keeps
  the energy for two final reports, and 1% of the budget. While the ground's answer is overdue, it assumes that relays
  retry each of its reports four times. When the next epoch does not fit, it gives the lease back with its last model.
- The ground spends at most 1% of the budget on each lease's routine notices, and then omits them. If a probe would exceed
  the budget, it waits up to `training.max_contact_wait_s` for a cheaper route.

After a fork or a lost leader, they underestimate the spending. The meter can then stop the job before its last rounds have reached the
ground. A real constellation would have exceeded the budget at that point, so the run counts as a miss.

## Limits

- A separated leader cannot tell satellites that are down from those that only it cannot reach. If it gives the lease back and they
  return, nobody trains until the next lease has arrived.
- A new leader needs an uplink if no satellite with the last checkpoint can be reached.
- A handover is first routed without regard to failed links. If it finds no detour in time, the next one may fail on the same link.
- A cohort of under 40 usually has no standby, so nobody trains while its leader is down. In `rings` and `sparse`, frequent random faults
  therefore slow a job tenfold or more.
- Failures between two ground passes can use up both standbys. If the leader then fails too, nobody trains until it returns, or until a station can send a rescuer.
- Updates can be missed without a fault: parcels may drain a relay unknown to the leader, and a former standby may still be repeating a step.
- The optimizer's state stays in orbit. Once a leader has given its lease back, as it does at the horizon, `resume --set`
  starts the optimizer again from the last version.
- Lost tiles are restored from the ground archive only after the lease has ended, and only once their owner has answered
  a poll, because a surplus epoch may still occupy it. Before the target, the ground
  leads and restores only for a class that has lost nearly all tiles. Between two leases, it restores all tiles if that delays
  the next by at most a tenth of the mission time so far, and the job has no energy budget.
- A parcel's hop fails if a scheduled fault is in force when the hop ends. A shorter fault within it has no effect,
  unless it stops the sender or the receiver. The hop then starts again.
- The planner does not slow the training to pay for checkpoints. On 300 kbit/s downlinks one costs 11 Wh, and drained
  relays then deliver versions only as fast as their income allows.

## The time service

Real satellites have clocks and radios. Here, a *time service* in the coordinator's process stands in for them. It
wakes each leader and standby and completes each parcel's hop, one at a time in the order of mission time. It also
records every fork's entries and each hop's energy in the commit log, for the meter, `check`, `resume` and the report. The ground's decisions use only
the bundles that reach it. Each start and end of a scheduled fault is an event too, so a service that `resume` starts
rebuilds exactly the same queue from the satellites.

If the coordinator's process really dies, mission time stops for every satellite until it is restarted or replaced, and the
lease goes on. To simulate a failed ground segment, during which the leader trains on, schedule a fault
of the `coordinator`.

The service also evaluates the planner and the bundle router, for whichever node asks. Both are pure functions of
that node's request and the contact plan, and they are charged as if the node had run them. The server's step, the
chain and all parcels are in the satellites' own processes and directories. To save wall-clock time, the coordinator evaluates
a checkpoint while it travels. The ground uses that result only if the same model arrives.
