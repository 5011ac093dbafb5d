# After an upgrade, a healthy leader got a limit of 0 Wh

**Found by** the independent test of the fixes. A job without a budget, which 0.3.0 had stopped during a lease, lost that lease
and a round after `resume`. The [lease limits](../lease-limits.md) caused it, so no release has it.

**Cause.** An open lease of format 3 gets an account only under a budget, and a lease without an account had the limit 0.

**Fix.** Without a budget, every lease's limit is infinite. It costs nothing.

**Test.** `tests/protocol/orbit/test_unlimited_lease.py`.
