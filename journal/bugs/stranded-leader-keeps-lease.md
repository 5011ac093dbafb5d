# A leader that missed one contact stayed in a group without most classes

**Found by** the independent test of the core. A link drop of 70 s covered the only contact between two groups. The leader kept
its lease for 4,900 s with four of ten classes, although a station reached the other group.

**Cause.** That of [the isolated leader](isolated-leader-keeps-lease.md). Also, a new lease preferred any keeper of the
checkpoint to the planner's choice, even one in a plane that stayed alone.

**Fix.** The same rule returns the lease. A keeper gets the lease only if it is
[connected to the planner's choice](lease-goes-to-disconnected-keeper.md).

**Failed attempt.** The first rule counted the suspects, and the satellites that they would soon connect to the leader. If
only the other group's gateway is a suspect and its contact has passed, that is one satellite. The rule now also counts those
that an orbit's contacts link to a suspect but not to the leader.

A leader that was down during the contact has no suspect at all. A restart, or leading in another's place, therefore starts
the same review, against the best group that the next orbit's contacts form.

**Cost.** The lease after the return uplinks the model.

**Tests.** `test_leader_that_has_missed_its_only_contact_returns_the_lease`, the test after it, and
`test_keeper_that_is_not_connected_to_the_chosen_holder_gets_no_lease` in `tests/protocol/orbit/test_failed_leaders.py`.
