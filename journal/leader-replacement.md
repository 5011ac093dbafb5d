# Replacing a leader that runs but cannot commit

## Problem

A standby took over only if the leader's process was gone. Three stalls followed, each with a healthy majority:

- The leader's host was cut from both standbys, and so from two etcd members, but still reached the other two hosts.
  Its heartbeats counted as proof of health, and there was no failover in 100 s.
- With a slow disk on the leader's host, that host's satellites were left out, but the leader still synced every
  model there. Rounds took 6.8 s instead of 0.7 s.
- After a partition, everyone waited up to 46 s for TCP's back-off.

Rounds also accepted half of the hosts, while storing a model needed more than half.

## Options

| Option | Result |
|---|---|
| A shorter etcd timeout, after which the leader exits | Not built. A failover costs an amendment and so changes the mission time. An etcd election or a loaded disk would cause one, even without a standby. |
| An etcd lease | Not built. It finds neither a slow disk nor a lost majority, and SQLite has no equivalent. |
| The leader resigns | Not built. Its appends and syncs block its event loop, and it cannot know that another coordinator would do better. |
| The launcher reports the leader as impaired, and a standby decides | Chosen. The leader continues until it is fenced, so a false report costs nothing unless a standby confirms it. |

The leader writes the name of each wait to shared memory (`runtime/processes/waits.py`). Its launcher times the wait, but only
while no thread of the leader is runnable, because a solver that holds the GIL also delays an append. Heartbeats
carry the result, and statuses relay it. The standby counts polls instead of seconds, and each poll is a read of
the log and a local sync. On a machine where everything is slow, the standby is therefore slow to act too.

## Measurements

Five hosts in network namespaces, with the leader on host 0, standbys on 1 and 2, and etcd on 0 to 2. One run each, at a
load average of up to 30 on 32 cores. A round took about 0.2 s before the fault, and no longer after it.

| Cut for 30 s | Longest gap between commits | After the cut ends |
|---|---|---|
| 0 from 1 and 2 | 4.5 s | 0.2 s |
| 0 from 1, 2 and 4 | 4.2 s | 0.3 s |
| 0 from 2, 3 and 4 (it keeps etcd, but no majority) | 4.1 s | 0.3 s |
| 0 from all | 2.1 s | 0.3 s |
| 0 and 3 from the rest | 2.5 s | 0.3 s |
| All from all | No commit, as required | 1.0 s |

On three hosts with syncs of 0.2 s on the leader's, five rounds took 1.5 to 2.9 s and the later ones 0.1 s. With syncs
of 8 s there was one gap of 7.6 s. The new leader inherits the list of slow hosts from the statuses, since it would
otherwise need three more slow rounds.

## The back-off

Connections from before an exclusion were already discarded. But an isolated host never receives the message that
excludes it, so it kept its own. A launcher now renews its connections at the first attempt after it hears a silent
host again. With that line removed, the test whose proxy never releases an old connection fails.
Connections cannot be renewed within an attempt without losing messages, so a partition without any majority relies
on `TCP_RTO_MAX_MS` instead (the last row above). Kernels before 6.15 lack that option.

## Slow hosts under load

A host was slow if it was busy five times as long as the median. CPU load lengthens the median, and so hid a slow disk.
The launcher now also counts the time in which none of its working satellites is runnable. On three cores shared with
three busy loops, the slow-disk test failed 3 of 3 runs before and passed 3 of 3 after, run alternately.

The first version counted the share of sleeping satellites. That was wrong: satellites also sleep while they queue for
a trainer slot, so a host with half as many cores would have been left out.

## What the simulator found

`simulation/host_faults.py` runs the production rules on modelled hosts.

| Rule for a very slow disk (5 or 20 s a sync) | Longest gap | Failures |
|---|---|---|
| Only three slow rounds out of five | 40 s, the whole observation | 16 of 360 seeds |
| Also at once after 4 timeouts of blocked time | 11.4 s | 64 of 2,400 |
| The same after 3 timeouts | At most 10 s | 0 of 3,600 |

Its first invariant, that a majority remains until the end of a round, was a wrong guess. Under one-way cuts the set
of hosts to leave out changes within a round, and a host that was dropped stays out until the next one. That round
is only smaller; its model still needs a majority. The invariant now applies to the start of a round.

## Not covered

A leader that deadlocks outside a named wait is not replaced, because a user's policy may sleep for any time. The run
exits 3 at the stall timeout. A leader whose every append is slow, but within one timeout, is not replaced either.

## Scheduled faults in release 0.3.0

These are scheduled faults in `fast`, on seeds 200 to 204. A usual round takes 2.1 s, and every run reaches its target.

```text
python benchmarks/leader_faults.py NEW_DIRECTORY all -- examples/orbit.toml --variant fast --seed 200
```

| Fault | Mission time | Longest time without a round |
|---|---|---|
| None | 129 s | |
| The leading satellite is killed | 1.14x | 8.1 s |
| It and both standbys fail permanently | 1.21x | 26 s |
| 10% of the satellites pause | 1.15x | 10 s |
| All stations are out for a third of the job | 1.25x | 2.7 s |
| A partition forks the chain for a third of the job | 1.34x | 13 s |
