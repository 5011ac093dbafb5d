# Open: an empty replacement cannot join a run of 0.3.0 whose inputs are now read differently

**Found by** the independent test of the fixes. The replacement refused the run's move table. With another tile size it computed
another job id, until it got `data.split_by_tile = true`. It also refuses a factory that shares a trainable backbone. All of these exit 2, and the other hosts go on.

**Cause.** A host selects the old readers from its own history, which a replacement lacks.

**Not fixed.** The starting format could be read from etcd, but `launch` loads its inputs before it connects. That was not attempted.

**Test.** `tests/known_issues/test_host_limits.py`, an expected failure.
