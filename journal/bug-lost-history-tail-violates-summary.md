# After a power loss under a leader in orbit, a correct summary failed `check`

**Found by** the independent test of the fixes, with a real shutdown of ext4. A regression of
[the battery levels of partial histories](bug-partial-history-gives-idle-batteries.md).

**Cause.** The summary takes the logged level of a satellite whose debits are missing. The checker still expected the margin of the remaining debits.

**Fix.** If a gap has left checks unverified, the margin must lie between the logged and the debited one (`checker/summary.py`). In a run that passes, it must be exact.

**Cost.** After a gap, `check` misses an error within that range.

**Test.** `test_reserve_margin_may_be_the_logged_one_after_a_lost_tail` in `tests/checker/test_orbit_summary.py`.
