# Detecting faults that the product did not schedule

## Problem

The first detector ([failure-detection.md](failure-detection.md)) trusted `waitpid` and heartbeats
to the leader. Faults applied from outside fooled it in both directions.

| Fault | What happened |
|---|---|
| A satellite held by `ptrace`, which sends the parent no SIGCHLD | No commit; exit 3 after 364 s, without a name |
| Two followers partitioned | Rounds of 8 to 9 s instead of 1.3 s, each ended by a TCP timeout |
| One disk at 50 operations a second | Rounds of 10 to 16 s, and no host named |
| Every process stopped for 3 s | Another model in 5 of 8 tries: SIGCHLD made each stop a failure at once |
| All satellites stopped | The horizon of 86,400 s was spent in 10 s |
| A directory emptied under its satellite | It synced an unlinked journal and issued receipts; 3,791 tiles were lost with exit 0 |

## Hung processes

The first three options were rejected on paper.

| Option | Why not |
|---|---|
| A heartbeat from each satellite | A training step or a starved process misses it. |
| Probe all satellites in each tick | By estimate a quarter of a core at 600 satellites, taken from training. |
| Read only `/proc/PID/stat` | A process in a frozen cgroup looks like one that waits for a message. |
| **Shared counters; probes and `/proc` only on a quiet host** | Chosen. |

A satellite increments a shared counter before and after each `epoll_wait`, so a healthy round costs
the launcher one array subtraction per tick. When nothing changes, the launcher probes, and sorts
those that do not answer by kernel state. Only the first non-empty group of stopped, runnable, in
disk wait and sleeping is timed, because a later one may be waiting for an earlier one, for example
for a training slot. A stalled majority is a freeze, and is awaited.

With 600 satellites on 4 cores, a traced satellite delayed its round by 1.4, 1.5, 2.1, 2.2 and 2.3 s
in five runs, and no later round.

A killed process that is traced becomes its tracer's zombie, so a blocking `waitpid` in the launcher
would never return. The launcher accepts the zombie state as the end.

## Hosts

Heartbeats came from the launcher's event loop, which blocks while it forks, kills or copies. Five
call sites sent them by hand, and a slow disk would have needed more. A thread does not mix with
`fork`, and a process that owns the control connections needs a relay or another port. The chosen
process only sends, to every other launcher. Receivers count silence in their own ticks, so their
blocking is harmless. The same mesh shows which pairs cannot talk, and the leader leaves out a greedy
vertex cover of them.

A host's time in a round is the time in which any of its satellites had work, which excludes waiting
for other hosts. It is compared with the others' after scaling by planned samples, because chosen
participants can lie on one host. A host that is left out has no work to time. Readmitting it on
probation would cost a slow round and often a failed one for each try, so its satellites instead
repeat a synced write until that is fast.

600 satellites on five 4-core virtual machines, with rounds of 0.45 s:

| Fault | Result |
|---|---|
| Followers partitioned, two runs | The round of the fault took about 1.7 s; later ones 0.39 and 0.48 s |
| The leader's host partitioned from a standby's | The standby saw that most hosts still heard the leader, and did not take over; rounds of 0.44 s |
| 50 operations a second | Rounds of 18, 15 and 11 s, then 0.57 s. Readmitted 2 s after the limit ended. |
| Power loss of one machine, then of all, under policy `full` | No tile lost or restored |

## Stores

After each sync that precedes a debit or a receipt, the store compares the directory's inode, and
each file's inode and size, with what it has written. `st_nlink` alone misses a renamed directory,
and inodes alone miss `cp` over the files. On a difference it recovers in place.

A satellite that restarts on an old disk cannot see that itself. `Stored` and `Recovered` now carry
the journal's length, and the checker accepts a loss that comes with a shorter journal or bad tiles.
The price: on real machines a missing sync looks the same, and shows only as restored tiles and an
unscheduled fault. The simulator knows all its disk faults, so it records no such evidence, and a
missing sync is still a violation there.

Four runs of 60 satellites under policy `full` each had seven faults at random instants: a live
directory emptied, overwritten or exchanged, or three processes killed or stopped. All passed `check`,
with 20,000 to 61,000 tiles restored and none missing.

## The commit log

SQLite before 3.51.3 can corrupt a WAL database if one process resets the WAL while another begins a
checkpoint. The automatic checkpoint runs after the write lock is released, and a standby may write
then. A rollback journal would let a stopped reader block the leader. Writers now hold `flock` on the
directory until the commit returns; a second descriptor of the database itself would drop SQLite's
locks when closed. The race was not reproduced.

etcd 3.6 added `--peer-skip-client-san-verification`, and 3.7 removed its experimental name. The flag
follows `etcd --version`. No build newer than 3.4 could be run.

## What was wrong

- **The lower limit for a slow round was a whole failure timeout.** A host that took 1 s for each
  sync, many times the others' round, was named only in rounds with transfers. It is now half.
- **The three slow rounds had to be consecutive.** With three test clusters on two cores, the peers
  of that host took 0.2 s or more in some rounds, and each such round reset its count. In 2 of 10
  runs it was named repeatedly but never left out. Three of the last five rounds now suffice, and 9
  of 9 runs passed, under less background load. A count that never resets was rejected: rare delays
  would exclude a healthy host from a long run.
- **Only connections to a readmitted host were renewed.** Its own were still in TCP's back-off, which
  is the likely cause of first rounds of 2.3 and 4.3 s after two partitions. Both ends now reconnect.
- **Satellites in a long step were probed too**, and then did not count as work for the stall timeout.
- **A marker in etcd was thought enough for a follower that returns after the end.** Host 0 keeps the
  log while that follower's tiles count as missing, so the follower waited for a leader. It now also
  reads the last entry.
- **`free-etcd` ended the alarm before it deleted.** The deletion then saw no alarm and did not shrink
  the file, so the next write raised the alarm again.
- **Syncing the history before each commit was considered**, so that a power loss would leave the
  verdict `passed`. It would not: a satellite's report can be committed after its host has lost the
  unsynced record of it. Only a sync before each message closes that gap.
