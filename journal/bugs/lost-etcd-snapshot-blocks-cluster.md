# One member's lost `.snap` files kept etcd down

**Found by** the independent test of the operator's tools. After a stop of all members, one had missing or empty `.snap` files.
In 5 of 36 trials the cluster stayed down until that member was deleted by hand.

**Cause.** The write-ahead log of a member that has rejoined begins at a snapshot. Without that file etcd exits with
`failed to read WAL`, which `is_database_crash` did not know. The log's position is still readable, so the restart rule kept choosing it.

**Fix.** `is_database_crash` recognizes that message, and `failed to open WAL`, which was not reproduced. The member still discards
its data only after both peers' databases are verified. **Cost.** None.

**Test.** `tests/etcd/test_corruption.py::test_member_without_its_snapshots_is_replaced`. It gives the member the longest log.
