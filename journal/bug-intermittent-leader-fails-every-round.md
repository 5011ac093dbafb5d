# An intermittent leader kept its role and lost every round

**Found by** the independent test of the core.

**Symptom.** The leader of twelve satellites paused for 0.5 s every 3 s. The run reached its horizon with 1 round and 82 failed ones.

**Cause.** Each outage lost the open round, but ended before the standbys' timeout. Nothing counted the interruptions.
An interruption also cancels a planned handover.

**Fix.** `Tenure.interruption_count` counts the interrupted epochs since the last round. At three, a leader with standbys gives up its role, as
if it had returned too late. One without standbys plans an empty epoch of 1 ms, and hands over to its most charged neighbor. The job now takes 68 s.

**Cost.** A change of leader after three such outages, even if no further one follows. The planner does not remember them, so a path can
return to that satellite, which then loses three more rounds. A leader that completes every third round keeps its role.

**Test.** `test_standby_replaces_an_intermittent_leader` and `test_intermittent_leader_without_standbys_hands_over` in
`tests/protocol/orbit/test_failed_leaders.py`.
