# After a restoration between two leases, the job stayed idle until its horizon

**Found by** the independent test of the modes, on real processes. It was a regression of [the restoration in every mode](../tile-restoration.md).

**Symptom.** The last of 100 tiles arrived at 332 s, but no round ran from 43 s to the horizon at 600 s. The job exited 0 with 5 rounds and a test accuracy of 0.283.

**Cause.** An epoch is planned again for the time of its transfers, and [the shorter plan is taken if it carries nearly as much](long-epochs-slow-restoration.md). That amount was the sum of
the bits of all hops. The long plan routed the tiles over three hops (64.8 Gbit), and the short one over one (21.6 Gbit), so the short one was rejected for being cheaper.

**Fix.** Plans are compared by the fragments that they send, each counted once. The redraft for relays' rows had the same mistake, and uses the same count.

**Cost.** None. The job now has 33 rounds and a test accuracy of 0.639.

**Not changed.** Half of the horizon bounds the nominal time of the uplink, not the epoch. The tester saw nearly empty batteries stop the training for 410 s of 600 s, for 21 of 100 tiles. That was [fixed later](restoration-waits-for-direct-pass.md).

**Test.** `test_training_resumes_after_the_last_transfer_of_a_restoration` in `tests/runs/test_restoration_between_leases.py`.
