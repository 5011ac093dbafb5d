# etcd with two damaged disks or one absent member

**Found by** reading [the restart rule](../etcd-restart-rule.md). There were four suspicions.

**A corrupt member that crashes after a peer has discarded its data left two empty disks.** This was real, and is fixed: the
peer now reads the whole database of both others before it discards its own
([the fix](etcd-copies-corrupt-database.md)), so the difference or the crash comes first. The corrupt member then rejoins.
`test_member_that_crashes_on_its_database_is_replaced` in `tests/etcd/test_corruption.py` shows it.

The other three have no fix with three members. A commit is acknowledged once two disks, say A and B, hold it.

| Case | Why |
|---|---|
| Two old disks lose commits | If A and B are rolled back and C lagged, no disk holds the commit, and the three are byte for byte those of a cluster that never made it. Only outside evidence can tell. A running client has it, and so has a run directory, whose models and journals the log guard compares with the log. |
| Two empty disks wait forever | If A and B are empty, C may lack the commit, and cannot know. Starting from C would roll back a confirmed version in that case. Waiting keeps C's data. |
| Two survivors cannot restart without the third | B rolled back, C lagging and A absent looks the same to B and C as two current disks. Starting would lose the commit with only one damaged disk, which the manual promises to survive. An empty replacement for A ends the wait, since it is then the one damaged disk. |

Writing each commit to all three disks would end the last two cases, but then one stopped member would stop every job.
