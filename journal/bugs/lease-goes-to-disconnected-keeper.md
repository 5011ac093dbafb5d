# A lease went to a keeper that was alone or out of reach

**Found by** the independent test of the fixes, in two feasible jobs that exited with status 3.

- After a leader's crash the lease went to a keeper whose contacts had ended. The job was `infeasible` at 223 s. With a pass at
  5,000 s, nobody trained until the horizon.
- After `resume` with a later horizon it went to a lone keeper with three of ten classes, which trained alone until the horizon.

**Cause.** [A fix](new-lease-uplinks-kept-model.md) gave the lease to every keeper, and relied on its return. A keeper without
the Grant returns nothing, and one without a suspect never reviews its isolation.

**Fix.** That part is undone: a keeper must be connected to the planner's choice. The ground must now also reach it about as soon
as that choice, since their crosslink may end before the next uplink. The jobs reach their targets at 866 s and 922 s.

**Rejected.** A first version made every keeper review its isolation. It passed directed tests, but needed more state, and the
keeper still trained on few classes for 120 s to 720 s.

**Cost.** A lease that passes over the keepers uplinks the model, which release 0.3.0 promised not to do.
`test_new_lease_needs_no_uplink_if_the_keeper_is_disconnected` in `tests/known_issues/test_orbit_limits.py` shows it.

**Tests.** The two tests of keepers in `tests/protocol/orbit/test_delayed_successors.py`, and the restored
`test_keeper_that_is_not_connected_to_the_chosen_holder_gets_no_lease` in `tests/protocol/orbit/test_failed_leaders.py`.
