# Open: a second coordinator outage after a lease is not charged

**Found by** the independent test of the outage fixes. With four crashes, the target was reached at 456 s, inside an outage from 370 s to 2,370 s. `check` passed.

**Cause.** After a lease, an outage that begins between an epoch's deadline and its delayed commit belongs to no epoch. No fix was attempted.

**Test.** `tests/known_issues/test_second_outage_after_lease_not_charged.py`, an expected failure.
