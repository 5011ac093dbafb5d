# A leader without crosslinks kept its lease

**Found by** the independent test of the core. With its five crosslinks down, the leader trained on its own classes until the
horizon. The ground renewed the lease, although it had contacts with the five healthy satellites.

**Cause.** Only the leader probed suspects, over its own links. Nothing ended a lease whose heartbeats arrived.

**Fix.** `planning/leadership/isolation.py` compares the leader's group with the satellites that failures have cut off, after 120 s with
suspects. If those hold more classes, or as many and more tiles, and stations will soon reach both, the leader gives the
lease back. The ground probes, and limits the next path to the other group if enough of it answers.

A revocation by the ground was rejected: it would lose the rounds in flight, and half of an energy budget. Probing alone is not
enough either, since the ground reaches the isolated leader too, and the planner would choose it again.

**Failed attempts.** The first version failed on slow uplinks in two ways. One long round used up the time for probes, and its
probes went through the isolated leader, so the ground now probes for at least four epochs. And one parcel of each new Grant went
through that leader, which dropped it. A Grant now avoids a leader that returned its lease with suspects, and the relays of
unanswered Grants (`test_grant_avoids_a_relay_without_crosslinks`).

**Cost.** If the others really are down, the return is in vain: it restarts the optimizer and uplinks the model. The timeout
therefore grows fourfold with each return. Without suspects nothing changes.

**Tests.** `test_leader_without_crosslinks_returns_the_lease_to_the_others` and the two after it in
`tests/protocol/orbit/test_failed_leaders.py`.
