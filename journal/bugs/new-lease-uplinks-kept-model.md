# A new lease uplinked a model that a relay had passed on

**Found by** comparing `docs/orbit.md` with the release's promise that a lost leader's lease goes to a relay with the last
checkpoint. The text had gained two exceptions. In a run with one 500 kbit/s station, every parcel of each checkpoint went through
one relay. After the leader's crash the ground still uplinked the model for 82 s.

**Cause.** Relays kept only checkpoints of one parcel, also in the release. And [a fix](stranded-leader-keeps-lease.md) passed
over keepers that were not connected to the planner's choice.

**Fix.** Relays keep the parcels of every checkpoint. The ground takes those for keepers that have passed on all of them. The run
now resumes at once, and has 93 rounds instead of 84.

**Failed attempt.** The ground also granted the lease to every keeper, connected or not. That
[ended feasible jobs](lease-goes-to-disconnected-keeper.md), and is undone.

**Cost.** The last three relays keep up to five checkpoints of any size.

**Open.** The model is still uplinked if the parcels took different relays, or if no keeper is connected.

**Tests.** `test_relay_of_all_parcels_of_a_checkpoint_gets_the_lease_without_a_model` in
`tests/protocol/orbit/test_failed_leaders.py`. The open cases are in `tests/known_issues/test_orbit_limits.py`.
