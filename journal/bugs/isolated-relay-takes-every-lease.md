# An isolated satellite took back every lease

**Found by** the independent test of the lease.

**Symptom.** A leader without crosslinks returned its lease. The next Grant avoided it, but the model that followed did not. It could not forward the model, so it led again, and the job missed its target.

**Cause.** The holder's answer cleared all avoided relays, although it clears only those that the Grant has crossed.

**Fix.** The model avoids the relays that its Grant has avoided, which `Supply.avoided_relays` stores. The job reaches its target at 482 s.

**Test.** `test_isolated_relay_does_not_take_every_lease`.
