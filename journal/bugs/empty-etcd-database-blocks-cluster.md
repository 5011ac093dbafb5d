# One empty etcd database file kept the whole cluster down

**Found by** the independent test of the fixes. After a stop of all members, member 2's database was empty and its
write-ahead log intact. It won the restart rule and crashed once a second, while member 0 waited.

**Cause.** `is_database_crash` looked for stack frames of the database code. etcd reports a database that is absent, or
older than its snapshot, from its server code.

**Fix.** It recognizes these two messages too. **Cost.** None.

**Test.** `tests/etcd/test_corruption.py::test_member_without_a_database_is_replaced`.
