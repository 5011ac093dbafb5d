# A standby took over from a healthy leader during a planned contact gap

**Found by** the strict simulator. With random standbys, 24 of the first 40 seeds of its job with short contacts and slow downlinks
exceeded the bound of 60 epochs, so [that job had an exception](weakened-fault-tests.md).

**Cause.** A takeover time assumed that the next plan would travel as fast as this one, although the contact plan showed a gap. The standby
then forked the chain without a fault. Each fork uses epoch numbers and makes satellites silent for its rival, and with checkpoints that took up to 170 s,
new forks arose sooner than the ground settled the old ones. The production planner hides this, since it picks standbys that stay connected for 10 s.

**Fix.** The leader routes the next plan's bundle from the deadline. If that arrives after the takeover time, the timeout starts at its
arrival (`protocol/orbit/tenure.py`). All 40 seeds pass with random standbys, and the exception is removed.

**Failed attempts.** A prediction without the leader's suspects missed the real bundle's detours. A margin of 1 s for the plan's own hops was a wrong
guess at that cause. Two of the 40 seeds still failed.

**Cost.** One more route search per standby and epoch. If the leader really fails before such a gap, the takeover waits for the gap's end.

**Tests.** `test_standby_takes_over_after_a_contact_gap_only_if_the_leader_has_failed` in `tests/protocol/orbit/test_failed_leaders.py`,
and seeds 7000019 and 7000107 in `tests/simulation/test_strict_seeds.py`.
