# A leader returned its lease although no new one could arrive

**Found by** the independent test of the fixes. Three of four satellites were down from 20 s to 300 s, and the leader gave its
lease back at 158 s. The table gives the rounds in 3,000 s.

| Uplinks | Release 0.3.0 | Before this fix | After it |
|---|---|---|---|
| One pass over a satellite that is down, and then none | 27 ([another bug](last-uplink-ends-lease.md)) | 16, `infeasible` at 273 s | 302 |
| The next one at 1,500 s | 302 | 170 | 302 |
| 20 kbit/s | 301 | 76 | 301 |

**Cause.** [The rule for isolated leaders](isolated-leader-keeps-lease.md) required only some uplink to the other group. It
ignored the rate, and that the lease must come back to the leader's own group if the others are down.

**Fix.** After the ground's probes, the uplinks to each group must carry the model within four times the probing time. Otherwise
the leader trains on, and reviews every 60 s. A leader that lacks classes may never reach the target, so after 600 s it returns
the lease under the old condition.

**Cost.** A leader that is really cut off keeps its lease for longer if uplinks are scarce, or for good if it has all classes. One
that lacks classes still returns it in vain if the others are down for over 720 s: it cannot tell that from failed links.

**Tests.** `test_leader_keeps_the_lease_if_the_next_grant_would_be_late` and the test after it in
`tests/protocol/orbit/test_failed_leaders.py`.
