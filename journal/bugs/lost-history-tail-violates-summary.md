# After a power loss under a leader in orbit, a correct summary failed `check`

**Found by** the independent test of the fixes, with a real shutdown of ext4. A regression of
[the battery levels of partial histories](partial-history-gives-idle-batteries.md).

**Cause.** The summary takes the logged level of a satellite whose debits are missing. The checker still expected the margin of the remaining debits.

**Fix.** The checker caps the margin of each satellite that reported without a recorded debit at its logged margin, and requires that exact value (`checker/summary/values.py`).

**Failed attempt.** The first fix accepted any margin between the logged and the debited one once any check was unverified. The review of the fixes
found that this passed wrong margins.

**Cost.** None.

**Test.** `test_reserve_margin_may_be_the_logged_one_after_a_lost_tail` in `tests/checker/summary/test_orbit_summary.py`.
