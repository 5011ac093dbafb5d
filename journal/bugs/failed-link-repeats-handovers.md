# A failed link made the leader repeat its handover

**Found by** the independent test of the fixes. Eight satellites in two groups met for 700 s, and two of the six links between
them were down. The handover of several parcels failed, the contact passed, and 28 of 30 rounds were abandoned. Release 0.3.0
lost none. With a state of one parcel both versions failed: the leader handed over four times on the same dead link.

**Cause.** A failed last hop was taken for a failed successor. The release did that for one parcel, and
[a later fix](handover-state-dropped.md) for several. The leader then led again, and the router chose the same link.

**Fix.** A parcel of a handover tries up to two other last hops. A detour counts only if each of its hops takes at most four times
as long as the failed one, waits included. Both jobs now hand over once, and abandon no round.

**Failed attempt.** Restoring the release's unbounded detours is one line. But if the successor has crashed, the parcel may then
wait for a contact in the next orbit, and nobody trains until then.

**Cost.** If the successor is down, training resumes up to two detours later, and one of its neighbours may lead instead of the
former leader. Under an energy budget a detour is often unaffordable, and the handover can still fail again on the same link.

**Failed attempt under a budget.** A node remembered the last two contacts on which a handover was given up, and routed the next one around them.
The independent test of the planner's fixes found that 2 of about 70 generated jobs with link drops then missed their target. In one, of 48 s before, the successor's
heartbeats arrived, but 57 of its rounds were abandoned and the budget ran out. Probably its checkpoints took the failed link and could not afford a detour. That was
not traced. A failed handover costs less, so the change was undone. `tests/protocol/orbit/test_budget_faults.py` runs that job.

**Second attempt.** With [the checkpoints' detours](checkpoints-repeat-failed-link.md), that job passes under the same change. But in a paired comparison with link drops,
it shortened no job. Of 48 simulated jobs with scripted handovers, nine changed: each spent more energy, and they were up to 38% later. Of nine real
runs with the planner's own handovers, two changed, and were 13% and 24% later. Probably a successor behind a failed link is a worse leader than the former one.

**Tests.** `test_handover_avoids_a_failed_last_hop` and `test_failed_handover_does_not_wait_for_a_late_detour` in
`tests/protocol/orbit/test_failed_leaders.py`.

**Under the meter.** With [the meter](../energy-meter.md), a budget pays for any detour, which fixed three of the four cases of the known issue.
The fourth had nothing to do with the budget: the first hop failed, the sender blamed the relay, and that relay was the only way to the
successor. If no route avoids the relay, a handover now avoids only the link, within the same bound on a detour's duration.
`test_handover_under_a_budget_avoids_the_failed_link` has all four.
