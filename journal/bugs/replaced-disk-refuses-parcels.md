# Under a budget, a leader with an emptied directory refused every parcel

**Found by** the independent test of the fixes. After `wipe_live_disk` on a leader that waited for its limit, the lease stayed until
the horizon, with no round committed.

**Cause.** Only saving the account reopened a replaced directory. Under a budget, a satellite whose parts are older than its account
saves them first, so it never got that far. The simulated disk accepts writes after a replacement, which hid this.

**Fix.** A failed save of the parts reopens a replaced directory and is tried again. The leader goes on from its memory, as it did
when its next write was the account. The ground also [counts the probes](lost-host-keeps-lease.md) that such a satellite fails to save.

**Cost.** None.

**Test.** `test_waiting_leader_reopens_a_replaced_directory` in `tests/protocol/orbit/test_lease_totals.py`.
