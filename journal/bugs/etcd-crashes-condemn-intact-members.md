# A temporary write error marked two intact etcd members as corrupt

**Found by** the independent test of the fixes. After one start of `etcd` under `ulimit -f`, members 1 and 2 reported an
empty log for good, and the cluster never started again. The crash rule for corrupt databases had introduced this.

**Cause.** A failed write counted as a crash in the database. Each crashed member still reported itself as running
while it checked that its peers could form a quorum, so two relied on each other. The mark was a file that nothing
removed. The crash count also survived a successful start. Three marked members would have started an empty cluster.

**Fix** (`etcd/member.py`, `etcd/content.py`, `etcd/restart.py`).
- Crashes write no mark. A stopped member reports an empty log only while both peers run or have a log, and checks that
  at every poll. Otherwise it reports its real log and tries its database again. `ready` resets the count.
- A refused system call or a failed commit is not a crash in the database.
- A member that hides a used log says so in its status, and then no member starts a new cluster.

**Rejected.** Treating every repeated crash as damage, now that the report is revocable: beside one old disk, a write
error would let the two other members form a quorum without the newest commits.

**Cost.** A member that can never write stays down until its disk is repaired, as in 0.3.0. A restarted supervisor
needs two more crashes (2 s) to give up its database.

**Tests.** In `tests/etcd/test_corruption.py`: `test_members_try_their_databases_again_after_transient_crashes`,
`test_three_members_that_are_marked_corrupt_keep_their_data` and `test_refused_write_is_not_a_database_crash`.
