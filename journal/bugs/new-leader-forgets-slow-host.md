# A new leader took back the slow host of the former one

**Found by** repeating `test_leader_on_a_slow_host_is_replaced`, which failed in 3 of 21 runs on busy cores. The leader left out its own slow host, and a standby took over.
The new leader then ran its rounds with that host again, until it had found it slow itself.

**Cause.** A new leader inherits the slow hosts from their launchers, which learned of their exclusion only with the next `BeginEpoch`. A leader on a slow disk can be replaced before it sends one.

**Fix.** `HostWarnings`, which announces the exclusion at once, also carries the limit of the host's self-test.

**Test.** `test_slow_host_of_the_leader_learns_its_limit_within_the_attempt`, and the unchanged test above.
