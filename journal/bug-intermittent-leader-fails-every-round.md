# An intermittent leader kept its role and lost every round

**Found by** the independent test of the core.

**Symptom.** The leader of twelve satellites paused for 0.5 s every 3 s. The run reached its horizon with 1 round and 82 failed ones.

**Cause.** Each outage lost the open round, but ended before the standbys' timeout. Nothing counted the interruptions.
An interruption also cancels a planned handover.

**Fix.** `Tenure.interruption_count` counts the interrupted epochs since the last round. At three, a leader with standbys gives up its role, as
if it had returned too late. One without standbys plans an empty epoch of 1 ms, and hands over to its most charged neighbor. The job now takes 68 s.

**Failed attempt.** That alone failed if the outages also interrupted the handover: the ground suspected the successor, and granted the next lease to
the same leader. The handover's heartbeat now names the intermittent leader. If the state returns to it, it gives up its role after three further interruptions.
Counting every plan that was left open blamed the leader for failures of the coordinator. Only its own scheduled outages count.

**Cost.** A change of leader after three such outages, even if no further one follows. A revocation abandons the undelivered rounds.
The planner does not remember them, so a path can
return to that satellite, which then loses three more rounds. A leader that completes every third round keeps its role
(an expected failure in `tests/known_issues/test_leader_path.py`).

**Test.** The three `*intermittent_leader*` tests in `tests/protocol/orbit/test_failed_leaders.py`.
