# Under a budget, every checkpoint took the same failed link

**Found by** following a lead of [the repeated handovers](failed-link-repeats-handovers.md). With one dropped link and a sufficient budget of 10 Wh,
a job of 29 rounds had 5 versions. Without a budget it had 29.

**Cause.** A parcel's retries get at most 0.01% of the budget, which pays for a heartbeat's detour but not a checkpoint's. The lease
stayed alive, and the leader routed each checkpoint as before.

**Fix.** The node that drops a checkpoint at a crosslink sends a `CheckpointFailure` with the parcel's remaining energy. The leader's
reports avoid that contact for 120 s, or until one of its own parcels has crossed it, if the detour is at most 30 s later. That job has 26 versions.

**Failed attempt.** Avoiding failed downlinks too sent checkpoints to a much slower station after a short outage.

**Cost.** Of 200 random jobs with a budget and link drops, four more reach their target, and none fewer. Three are sooner.
One is 17% later: it had a short crash of its only downlinking relay, and two dropped links.

**Test.** `tests/protocol/orbit/test_budget_faults.py`.
