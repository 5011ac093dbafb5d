# After a `pause` of the coordinator, its later outages in the same epoch were not charged

**Found by** the independent test of the core. A pause at 4,000 s hid a crash from 4,900 to 8,500 s, and the target was reached at 5,069 s.
With a standby, twelve pauses of 60 s cost 480 s or 300 s, depending on `cluster.failure_timeout_s`.

**Cause.** Each start of an attempt took one outage. A crash makes the next term begin the attempt again, but a paused leader can continue its term.

**Fix.** [The fix for a second outage after a lease](second-outage-after-lease.md) charges all of an epoch's outages at once. Both cases now give 3,602 s and 720 s of `recovery_s`.

**Cost.** None of its own.

**Test.** `test_outage_after_a_pause_in_the_same_epoch_is_charged` in `tests/end_to_end/process_faults/test_role_faults.py`.
