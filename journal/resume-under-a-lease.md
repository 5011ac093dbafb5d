# One result for a seed, across kills and scheduled faults

## The problem
With random scheduled faults under a lease, killing and resuming the whole job changed the result in three of three
runs. The guess in `fault-check.md` was the time service's retry timers. They were one cause of nine.

The existing test restarted three jobs once at every step, and passed. Each job had a single long fault, so it never
had a fault that began and ended between two events. A new harness runs the simulator's eleven orbit jobs in one
process for 250 s, with 0.5 to 2 random faults an epoch and up to 25 restarts at random steps, and compares the log's
bytes. **40 of 66 seeds differed.**

## Options
| Option | Judgement |
|---|---|
| Journal the service's queue | A replicated write for each of thousands of hops. Not built. |
| Save the queue in a local file after each event | Another host may run the service after `resume`, and a kill between an event and the save still needs the poll. Not built. |
| Make the queue a function of the satellites' durable state, the fault schedule and the time | Chosen. A running service must then never hold anything that a poll would not give. |

## The causes
The first five were found by reading the service against that rule, and fixed together. They were not measured one
by one.

| Cause | Fix |
|---|---|
| A short fault was noticed only if some event fell into it, and a new service's poll was such an event. A cached status also outlived a wiped or replaced disk. | Each start and end of a fault is an event. Its satellites are polled at its end. |
| A new service started at the time of the last log entry, found satellites down that had long recovered, and restarted their parcels. | It starts at the hosts' last boundary. Parcels restart by the fault's end time, not by what the service remembers. |
| A full disk was retried after a delay that doubled, in memory. | It counts as down until the fault ends. |
| A plan changes a standby's takeover time, but the service kept the one from its last call. | Standbys are polled after each plan. |
| The leader saved its epoch while satellites whose reports were lost still worked on it. After a kill, nobody repeated their part. | The leader's save waits for the end of the attempt on every satellite. |
| A write that failed on a full disk truncated earlier unsynced deletions, and a restart brought those tiles back. | Only a failed sync truncates them. |
| `corrupt_disk` rolled the parts back to a random manifest of the current file, and each restart begins a new file. | It destroys all parts. `stale_disk` still tests a rollback. |
| A kill between `corrupt_disk` and the injector's checkpoint inverted the same bytes twice. | The injector keeps a copy until the checkpoint. |
| A satellite kept only in memory that another fork's reservations occupied its links. | It is in the account. |

## Results
| Code | Seeds that differ |
|---|---|
| Before | 40 of 66 |
| With the first five fixes | 1 of 330, which showed the sixth cause |
| With all nine | 0 of 265, including that seed |

The last three causes were found by reading, and each has a directed test. The in-process disk has its own
corruption, so the harness leaves that kind out.

On real processes, three jobs of 24 satellites were killed every 1 to 20 log entries. Each had the same model hash,
mission time and energy as without the kills.

| Random kinds | Policy | Kills | Mission time |
|---|---|---|---|
| All eight default ones | `floor:100` | 34 | 373.4 s |
| `crash`, `pause`, `partition`, `link_drop`, `full_disk` | `floor:100` | 57, and 4 on three hosts | 1,284.8 s |
| `corrupt_disk`, `stale_disk`, `crash` | `full` | 33 | 331.2 s |

## Resuming after an upgrade
A rewound plan was decoded and encoded again, so a new field of `Schedule` changed its hash, and the epoch was
journaled twice. The leader now keeps the journaled bytes. One of three jobs that de1bb2a had started then showed another
bug: the repeated commit differed in its bundle energy, and the summary counted the first one as an abandoned round
while `check` did not. The log reader now discards it too.

## Left alone
`wipe_live_disk` and `stale_live_disk` test a process that goes on with the state in its memory. A kill before its
next save erases that state, so the result can differ. Neither is among the default random kinds.
[A later fix](bugs/resume-after-live-fault.md) ended this exemption.
