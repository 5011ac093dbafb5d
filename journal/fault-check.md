# The independent fault check

## Problem

The protocol, its checker and its simulator come from one reading of one design. A mistake in that
reading would pass all three, and neither SIGKILL nor a fake disk shows what real disks and TCP do.
So the promises were listed again from the documents ([the promises](../docs/concepts/promises.md)),
and tested by a second audit under faults that the product does not schedule.

## Options for the record

| Option | Result |
|---|---|
| Only `check` | Passed the run whose first five epochs had no history left, with 15,445 checks unverified. It cannot see a log that was replaced together with the stores (finding 1). |
| A second audit of the same files (`fault_audit.py`) | One array element per tile instead of intervals, one battery integral over the whole mission instead of one per epoch, and its own journal reader. |
| An outside client of etcd (`fault_observer.py`) | The only record that survives the loss of every host's history. Its timestamps exposed findings 6 and 7, which neither checker reports, since they cost only time. |
| Exit statuses under real signals (`fault_external.py`) | Found findings 1 and 2. |

All four are used. The audit found no violation that `check` missed.

## Findings

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | `resume` without its log deleted the stores, trained again from version 0 and exited 0. | An empty log was taken to mean a new job. A log that had only lost its tail was detected. | A satellite journal beside an empty log exits 1 and changes nothing. |
| 2 | Deleting one satellite's directory failed the whole run. | `wipe_disk` leaves an empty directory, so no test had an absent one. | The satellite creates it and records the damage. |
| 3 | Amendments of 49 to 122 s saved rounds of 20 s. | Collection waited for a contact to a few cut-off satellites. | An amendment never outlasts its round. No gain was shown: under ten random faults an epoch, seed 0 took 3,005 s before fixes 3 and 4, and 4,287 and 4,102 s after them (seed 202: 2,944 s). These runs diverge at the first changed epoch. |
| 4 | After a partition, one round took 185 s instead of 5 s. | The planner waited for a new contact rather than use a link that had failed. | Such links are used again if avoiding them triples the round. That small job took 180 s instead of 290 s, on a planner that had other changes too. |
| 5 | A power loss of five machines cut every history file to 4 KiB. 15,445 checks were unverified, the whole transfer peak among them. | The history was synced only at its start and end. | A process syncs it every 0.25 s. |
| 6 | With one of five machines down, 24, 54, 75 and 80 of its 120 satellites were known as silent after four epochs. That run, which also had a 15 s partition, lost 9 rounds. | Only a satellite whose parent had offered the plan counted as failed, so the leader found the hole one layer per epoch. | All satellites of an unreachable host become silent at once. A later run with four such outages and a full power loss lost 4 rounds. |
| 7 | No commit for at least 15 s while a machine returned from a power loss. The next injected fault ended the observation. | Not established. The guess is a connection to the dead host with no unacknowledged data, which `TCP_USER_TIMEOUT` never ends. | TCP keepalive. Seven later returns did not stall, but neither did one repetition before the fix, so that proves little. |
| 8 | A leader that lost etcd but not the launchers blocked its standby until etcd returned (35 s). | Standbys wait while a launcher lists the leader as running. | The leader kills itself after the log's 30 s timeout, and the standby takes over. |
| 9 | A partition between two followers stalled one epoch for 16 s. | Both still send heartbeats, so only the 10 s TCP timeout applied, apparently once per hop. | Not fixed. With the 7.5 s timeout that follows from finding 10, it was 17 s. |
| 10 | Failover from a silent machine took 2.1 to 3.8 s, against a goal of 3 s. | 2 s of it was the heartbeat timeout. | 1.5 s by default: 1.8 to 2.2 s three times, and 3.4 s once. 16 busy processes on 4 cores caused no false failure. |
| 11 | After a power loss of host 0, both checkers reported actions without a debit (25 violations in `check`). | Syncing the history (finding 5) exposed it: host 0's copy of another host's file kept its size but had NUL bytes, and fetching resumed after the hole. | Launchers cut history files at the first NUL. The same faults then gave no violation and 3 unverified checks. |
| 12 | A replaced host 0 returned after the job had ended, and could never write the results. | Its coordinator needed half of the hosts to lead, and they had exited. | A coordinator that lacks half of the hosts stops without a term when the log ends with `Finish`. Verified with three launchers on loopback, and in three runs on five machines (below). |
| 13 | After each of those three runs, `report` exited 1: `index 1651 is out of bounds for axis 1 with size 0` (5187 and 4884 after the partition). | A launcher appends to `contacts-v1.bin` only when an epoch begins, so a late host 0 lacks contacts that the log's plans refer to. It syncs the file only at exit, and the power loss left 0 bytes. `check` then also left all 10,615 `closed-link` checks unverified. | Host 0 generates the missing contact rows when it writes the results; tested with three launchers on loopback. With the other hosts' contact file and history copied, 11 checks were unverified instead of 62,746. |
| 14 | A host 0 that returned empty after the end wrote `missing_tile_counts: {}`, while `check` counted 2,399,825 missing tiles. | No epoch follows in which its satellites could report the loss to the log. | Not fixed. The summary lists the 120 satellites as silent, and the limit is documented. |
| 15 | After a scheduled crash of all processes, one or two healthy hosts were declared lost: 4 of 4 runs with three launchers on loopback, and once on five machines (299 satellites silenced instead of 123). | One callback of the launcher's event loop took 2.9 to 3.4 s, 2.0 to 2.5 s of it for about 210 serial kills. The same loop sends the heartbeats. Killing 200 satellites from outside blocks it for 2.1 s too, but each `NodeDown` counts as a heartbeat. | Heartbeats between the kills and after the forks (e2a58eb). 1 of 4 runs still lost a host. There, 1.1 s of a 2.8 s callback was neither a kill nor a fork; the guess is the disk faults, which sent no heartbeat. With heartbeats after those and before forks (13db519), 0 of 4 runs lost a host, although the callback still took 2.8 to 3.9 s. The change's author made those four runs. |
| 16 | Three mutations of `connection.py` passed the rewritten `test_connection.py`: the queue limit only after the handshake, `>=` in that limit, and no close at an end of stream before the token. | The old file asserted all three, and the rewrite dropped them. Seven other mutations failed a test, and one hung it. | Two tests (642373d). All three mutations now fail. |
| 17 | The test of the queue limit failed once on correct code, under load and with its timeout cut to 8 s. | Probably the receive buffer: it grew to 32 MiB and held up to 19.7 MB, and the test needs the kernel to take under 20.1 MB. 312 repetitions passed. | The test sets `SO_RCVBUF` (642373d). |

## The repetition on commit c76947b

The fix of finding 12 changed the election, so the check was repeated: the reference scenario with
seed 0 on five 8-core machines, etcd on three, and the observer on a sixth. Faults followed the
observer's commit of epoch 1 or 2, while tiles were moving. Neither checker found a violation in the
runs below, and every observed entry was in the final log.

| Run | Mission time | Median round | Slowest rounds | Events in `check` | Unverified |
|---|---|---|---|---|---|
| No fault | 1,034.0 s | 20.4 s | 20.4 s | 142,587 | 0 |
| `drained`: 60 satellites at the reserve | 1,031.4 s | 22.4 s | 22.4 s | 125,915 | 0 |
| Power loss of host 0, the leader; after it rejoined, hosts 1 and 3 partitioned for 10 s | 1,083.9 s | 20.4 s | 38.1, 40.7 s | 144,105 | 0 |
| Host 0 without power until the others had exited | 1,077.8 s | 20.4 s | 23.4, 40.7 s | 16,744 | 62,746 |
| That record with the other hosts' files copied | | | | 128,066 | 11 |
| Host 0 without power, its run directory and etcd data deleted | 1,077.8 s | 20.4 s | 23.4, 40.7 s | 242 | 63,886 |
| Host 0 partitioned until the others had exited | 1,077.8 s | 20.4 s | 23.4, 40.7 s | 19,177 | 51,641 |

The three runs with a late host 0 gave the same model. A pass with 242 events proves little beyond
the log itself, so that run mainly shows that the results are written. In the partition of hosts 1
and 3, the leader (host 2) was on the majority side.

All 12 cases of `fault_external.py` passed on one machine with the default 16 satellites. They were
not repeated at 600.

One mistake in the procedure: host 0's stores of the first fault-free and `drained` runs were
deleted to free disk space before `check` had read them. It correctly exited 1 with
`final-store-incomplete`; the audit, which had their listings, passed. Both runs were repeated
unchanged with the stores kept, and gave the same model hashes and mission times.

## The repetition after the transport's rewrite

The transport, the file locks and the training buffers had changed, so the check was repeated on
4677ec9, and on 63716ab after the fix of finding 15. All runs used the reference scenario with
seed 0. Neither checker found a violation, no check was unverified, and every observed entry was in
the final log.

The review of the diff found no bug. A throwaway stress test of `OutboundLinks` (60 seeds, TCP and
TLS, 42,530 frames of up to 6 MB, with cuts, aborts and stalled receivers) found no reordering,
unreported loss, busy loop or descriptor leak. Without a handshake timeout, a sender to a paused
satellite of another host should wait `CONNECT_WAIT_S` before each training step; this was not measured.

One machine, 8 cores a run. On 4677ec9, the tables and the three launchers shared their cores.

| Case | 4677ec9 | 63716ab |
|---|---|---|
| `peak` | 1,113.3 s | 1,161.7 s |
| `paused`, `drained`, `returning` | 988.2, 1,031.4, 1,016.7 s | 1,028.9, 1,031.4, 1,016.7 s |
| `random` | 4,132.1 s, 857 faults | 3,551.2 s, 720 faults |
| `hopeless` | Exit 3 after 70 s of wall-clock time | After 65 s |
| `fault_external.py` | 12 of 12 passed | 12 of 12 passed |
| Slowest round with a killed satellite; median round | 1.88 s; 1.37 s | 1.92 s; 1.45 s |
| Leader killed, paused: the next term | 0.21, 0.12 s | 0.14, 0.13 s |
| The same: the next commit | 2.9, 2.9 s | 3.2, 2.3 s |
| Slowest round under overload | 16 s | 38 s; the next slowest took 17 s |
| Simulator, seeds 20000 to 20999 | All passed | All passed |
| Three launchers: `signals`, `leader`, `hosts` | 1,073.9, 1,034.0, 1,115.4 s | 1,027.6, 1,034.0, 1,118.5 s |
| Their ten failovers | 0.17 to 1.56 s | 0.18 to 1.65 s |
| Three launchers, `peak` table | 1,168.5 s (finding 15) | Four runs to accuracy 0.62 |
| Three launchers, three random faults an epoch | 1,273.7 s | |

`fault_hosts.py` reported the last run as failed, because it requires that no satellite is silent at
the end. 44 were, while partitions of 35 satellites and other faults were still in force.

Five 4-core machines and an observer ran 63716ab; `git show 4d6373f:docs/guarantees.md`
has the results. With two coordinators the leader alternates, so six failovers could be scheduled
in advance, and etcd's leader was moved before each with `MoveLeader`.

| Run | Mission time | Events in `check` | Notes |
|---|---|---|---|
| Six failovers | 3,445.0 s | 140,695 | 1.57, 1.74, 1.94, 1.63, 1.78 and 1.68 s; the next commit after 5.3 to 7.7 s, in rounds of 4.7 s. A one-way partition of host 0 came 0.4 s after `Finish`, and a power loss of all five 50 s later. The results survived both. |
| Policy `full` | 1,529.6 s | 336,079 | Failover in 1.74 s. The partition between followers held one epoch for 15.9 s, so finding 9 stands. |
| Overload | 1,034.0 s | 142,587 | Busy processes from another shell only slowed rounds from 1.2 to 2 s, presumably because the kernel schedules each shell's processes as a group. |
| Overload, from the launcher's shell | 1,034.0 s | 142,587 | Rounds of up to 12 s, and the same model. |

Not repeated on several machines: the fault tables, a replaced machine and a late host 0.

## The audit's own mistakes

- It required that a trained tile is not logged as missing, and that a receipt follows a `Stored`
  event of the same epoch. Under 570 random faults this raised 378 and 130 alarms. All 378 samples
  came from the tiles' owner. A restored tile whose receipt is cut off is synced and intact, but the
  log lists it as missing until a later epoch. Both rules now replay the store's events and require
  that the tiles are held at that moment, which also covers deleted tiles. The same record then passed.
- Its mutation test (`fault_audit_mutations.py`) first missed one of 12 mutations: the audit compared
  only senders with their debits. With receivers added, it catches 13 of 13.

## Wrong guesses

- Stale plans in a paused satellite's socket backlog looked dangerous, because only scheduled faults
  filter them. With real SIGSTOP and SIGCONT in ten epochs, nothing was violated: the leader charges
  an unreported satellite for its whole plan anyway.
- Round counts vary more than faults cost. With 10% of the satellites out of energy, seed 0 finished
  in 0.96x of its fault-free time (46 rounds against 51), and seed 101 in 1.06x.
- The first attempt to destroy a machine came after its job had finished. Faults on several machines
  are now triggered by the observer's commits, not by the clock.

## The check of the rewritten protocol

Failure discovery, charged repeats, tensor streams, the tensor store, long transfers and the watchdog
were new, and the scripts above had been deleted with the old log format. The author of this check
wrote none of that code. `benchmarks/fault_check.py` applies the faults, and `fault_audit.py` keeps
the record. A fault strikes an end of the message that the history has just recorded.

| Promise | Compared with |
|---|---|
| P1 | The stores, read with the audit's own code after each kill of the job and at the end. Only tiles that were on a disk when the driver damaged it may ever be logged as lost. |
| P2 | Entries read from SQLite or etcd during the run must be the final log. Every model and the newest state must match its hash. |
| P3 | Each round's stored sum, read before it is deleted, and the sampled ids against an array of owners. |
| P4 | A battery integral over all recorded sends and training steps. No more rewinds than kills of the whole job. |
| Progress | The same model, time and energy after resumes, freezes and overload. No orphan. The longest gap between commits. |

The audit can fail: on real processes it reported each of three seeded bugs, namely no test for a
replaced store, a new leader that executes the open plan again, and a doubled partial sum.

All jobs are `examples/lab.toml` on EuroSAT with 60 satellites, `--policy full` and no pilot, on a
32-core machine with a load average of 40 to 400.

| Job | Options |
|---|---|
| Default | `--variant shards --variant small`, 2,000 tiles a satellite, target 0.86 |
| Stripes | `--variant slow_uplink --variant small`, 2,000 tiles, target 0.85 |
| Large tiles | `--variant sparse --variant small_sparse`, 200 tiles of 1e9 bytes, target 0.835 to 0.85 |

Some cases also ran with `conv_net`, with `scaffold` on `low_energy`, and with four scheduled random
faults an epoch. The last found the most, so combine scheduled and real faults in a repetition.

### Findings

No run lost a tile that the driver had not destroyed, rolled a model back, counted a tile twice or
broke a reserve. Each fix has a test.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 18 | On stripes, both runs with leader failures ended `violated`: plans of 6,508 bytes on hops of 47,493 bits. | An amendment was sized from the previous commit's transfers, but requests receipts for its own epoch's too. Fast links hid it in their 64 kB of slack. | Its snapshot has the epoch's transfers. |
| 19 | `check` passed an understated `energy_wh` or `transfer_energy_wh`, and overstated lowest levels. The summary is built from these. | It compared only the levels with the debits. | All three are recomputed. |
| 20 | `check` passed a partial sum that was charged at its real size. | Bytes that a message did not declare as tensor bytes still counted as carrying the sum. | Only tensor bytes count. |
| 21 | A missing sync would have passed after a power loss, once the tiles were restored. | A shorter journal excused any loss. The test of this rule used an event without the evidence that real stores give. | Across a gap, the loss is unverified. |
| 22 | Simulator seed 1000014: a satellite got no restoration in 50 epochs, while moves kept arriving. | Restorations were packed last, and long tiles leave no gap. | One tile an epoch goes first. One for each damaged satellite was rejected untried: it would displace many moves after a host loss. |
| 23 | A log that lost its last epochs under a running job exited 2 and asked for a tensor file. | The old version's state was already deleted. | A stored version beyond the log's next one exits 1 as a violation of P2. |
| 24 | With random faults, resumes changed the commits of 4 of 4 runs, in one from 3,216 to 3,395 s. | Ctrl-C deleted the faults' checkpoint and the old disk copies. The test used SIGKILL, and faults shorter than a round. | They are deleted only when the job finishes. |
| 25 | Once, `resume` after a fatal signal to the launcher said that the run was in use. | The forecast's worker inherits the lock, and ran on until its item ended. This is inferred from the code; the process was gone when sought. | Workers get a parent-death signal. |
| 26 | After fix 24, one run still diverged at epoch 50, long after its last resume. | `corrupt_disk` draws journal frames, and a rewind appends repeated ones. | Repeats are not drawn. Both runs then had equal logs up to the restoration's timeout. |

What still passes `check`, as [its limits](../docs/reference/checker.md#limits) now say: an algorithm that
understates its own operation count, a broadcast that is not the committed model, a wrong server step
of the default algorithms, and a charge that is too high. These are by reading. A doubled update is
refused by the leader, and otherwise changes the logged checksum. It passes only if the leader also
logs a false checksum, and not in the newest round.

### Mutations

One at a time, against the fast tests of their package and, outside `checker/`, the simulator's tests.
The nine guards that release 0.1.0 left untested now all fail a test; the minimum of distinct tiles
has become the predictor's reuse term. Of 20 new mutations, **12 failed a test on the first pass**.

| Package | Caught | Survived, and caught by a new test |
|---|---|---|
| `protocol/` | A broken sum is forwarded; a duplicate chunk of a sum; a recomputed state with another hash; a receipt for tiles not held; unsettled tiles deleted | A gap in a model stream; no `verify_sum`; a receipt repeated without a test of the disk; a look-ahead with other open transfers; prepaid energy ignored |
| `storage/` | A renamed directory; no test of the disk after a sync; later versions' files deleted; a repeated round's client state | No sync of the tensor directory |
| `checker/` | Repeated training; a receipt before arrival; no light time before the commit | An invented `reported`; a chunk below its hop's pace |

Six survivors first looked caught, because one simulator test failed without any mutation. Always run
the unchanged code too. The first test for the repeated receipt passed under its mutation, and
catches it only since it empties the disk just before the report.

### Fault tests that changed with the rewrite

| Change | Judgement |
|---|---|
| A failover's mission time: from equal to merely greater | Weaker. It must now exceed the reference by its amendments, within 5%. |
| The relay that dies in mid-stream: from four pieces to two | Weaker. Four again, of which exactly two are sent. |
| The standby's optimizer state: the crash moved into the training interval | Justified, since a crash in the broadcast now costs the round. The old time is back as a second test, against a restarted leader. |
| `corrupt_disk` gained a second row | It hid the first. Both satellites must now find bad tiles. |
| The test of heartbeats during forks was deleted | Replaced for the heartbeat process. |
| The scripts for overload, log rollback and a stopped leader host were deleted | Replaced by a test (finding 23) and two cases. |
| A store's evidence excuses its loss | Right for an old disk, too weak after a power loss (finding 21). |
| A hop's size: from exact to at least | Follows from charging plans by a bound. Listed as a limit. |
| Long-transfer seeds restart their 30 epochs at each restored tile | Accepted: one tile takes several epochs, and the rule still found finding 22. |
| The floor for a slow round was halved after a test failed | Accepted: the system changed, and the test did not. |

### The repetition on e5ae137

All ten cases on each job, with seeds 161, 162 and 163, and a target of 0.845 for large tiles. Neither
the audit nor `check` found a violation of P1 to P4, and nothing was unverified. Mission times:

| Case | Faults | Default | Stripes | Large tiles |
|---|---|---|---|---|
| `none` | 0 | 67.5 s, 42,658 moves | 1,071 s, 95,356 moves | 155 s, 1,324 moves |
| `resume` | 12 | Same result | Same result | Same result |
| `overload` | 2 | Same result | Same result | Same result |
| `freezes` | 8 | **78.5 s, another model** | Same result | Same result |
| `signals` | 12 | 74.1 s | 1,154 s | 293 s |
| `hosts_erased` | 2 | 115 s, 39,850 tiles restored | 1,386 s, incomplete | 244 s, 4,000 tiles restored |

`disks`, `hangs`, `mixed` and `hosts` make up the rest. The three runs on stripes that lost tiles ended
`incomplete`, rightly: one tile takes 864 s on that uplink. Large tiles took 53 to 111 rounds, since
their target lies near the plateau, so that column does not measure the cost of faults.

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 27 | At a load average of 150, one of 24 freezes restarted the leader. | Its timeout ran unless most satellites were seen stopped. Probably some were still waiting for a core, with SIGSTOP pending. A unit test with those states fails on that code. | The timeout runs only while no satellite has work or an unanswered probe. 16 further freezes changed no mission time, which alone proves little. |
| 28 | A segment that reaches `ulimit -f` is reported as "No space left on device". | Every short write is taken for ENOSPC. | Not fixed. The run exits 2 with the file's name, and `resume` gives the same model. |

The cases that release 0.1.0 failed were repeated on the running cluster:

| Case | Result |
|---|---|
| Random link drops and partitions, three times | Equal times and models |
| All satellites stopped, or `ulimit -f` on the log | Exit 3 with the names or the cause; the same model after `resume` |
| A coordinator outage of 1e9 s; a station's crash and pause | Exit 3 at the horizon; the target reached. No violation. |
| A partitioned and then crashed leader, on stripes | The audit's batteries stay above the reserve |
| One of 600 satellites held by `ptrace` | No round after the first took over 3.0 s |

Not covered here: real power loss, and a host's slow disk or partition, which only `tests/end_to_end/`
imitates on one machine. A full etcd quota and a host that never returns are also left to the tests; the old reproduction no
longer fills the quota, because tensors have left the log. The audit cannot judge lost tiles in a scenario
that schedules disk faults, since it does not know what they destroyed.

## The rewritten protocol on five machines

600 satellites with 4,000 tiles each, `shards`, policy `full`, to 0.885: about 60 rounds and 420,000
moved tiles. Within 70 s each run met a follower's power loss, an emptied and a replaced live store,
SIGSTOP of a host's newest process, a partition of two followers, the leader's power loss, a disk at
50 operations a second and an isolated standby.

| Seed | Result |
|---|---|
| 71 | No violation, 2.4 million tiles verified, all 143 observed log entries kept. `incomplete`: a power loss took the history's tail. |
| 72 | Reached the target, and then waited without a message. After SIGCONT it finished, and `check` passed. |

In the second run the newest process was a tensor fetch worker, which no watchdog covered. Commits
went on with the other hosts' copies, but the end of the run waited for it. A stopped worker is now
replaced. That fix has a unit test and was not repeated on five machines. The history sync and
heartbeat services are restarted when they die; stopping them was not tried.

## The check of the leader in orbit

Leases, standbys, forks, parcels and the time service were new, and the author of this check wrote
none of them. The simulator's orbit seeds already passed. The first real SIGKILL of a leading
satellite still ended the job.

The audit now keeps an array of owners for each entry of each fork, and resolves the committed chain
without `records/chain.py`.

| Promise | Compared with |
|---|---|
| P1 on every fork | Each handoff starts at that fork's owner. After each kill of the job, the stores hold the tiles of the committed owners and of the newest live fork's. The committed chain loses only tiles that the driver destroyed, and the summary states them. |
| P2 | Entries read during the run are the final log. A delivery extends the committed head. Each checkpoint encodes the state after its own chain's last round, and its file is intact. |
| P3 on every fork | The sampled ids against that fork's owners. Each step starts from the result of its parent round, so no abandoned gradient enters a version. Standbys compute the leader's result. |
| P4 | A battery integral over the hops, parcels, training and steps of all forks. No gauge shows more than that integral. |
| One result for a seed | Equal model, mission time and energy on three hosts, on one busy core, after freezes, and after a kill of the whole job every 1 to 20 log entries. |
| Progress | Every run reaches its target, and no process outlives its launcher. |

It reported each of three seeded bugs: a former owner that deletes at once, a standby that skips its
step, and parcels that are debited at half their power. The second passed twice before that, because
no standby completed a round after its takeover. `check` caught it in one of those two runs.

All one-machine jobs have 24 satellites with 1,000 tiles each, in `orbit.toml`'s variant `fast`.
They move 3,000 to 130,000 tiles under `full`, `floor:100`, or a policy that swaps classes every 20 s.

### Findings

No run lost a tile that the driver had not destroyed, rolled a version back, counted a tile twice or
broke a reserve.

| Symptom | Cause | Fix |
|---|---|---|
| SIGKILL or SIGSTOP of the leading satellite ended the job with exit status 1. | A leader that restarted before its standbys' takeover sent them a round without its sum. | It keeps the sum. |
| Two runs of one seed differed by microseconds. | Entries were compressed together with their wall-clock statistics, and a bundle's size sets its duration. | Those fields and the hash stay uncompressed. |
| A parcel left a relay that had never received it. | The relay was killed after it had synced the parcel, and before it had written the buffered event. | Such events are written at once. |
| A host's power loss dropped its 120 batteries from 66 Wh to the reserve. | The gauge file was never synced. | It is synced with the history. A sync for each debit would double the syncs, and was not tried. |
| The time service needed 10.6 s to take over after 585 entries. | Nine tenths of the replay released retained copies in Python loops. Each entry also took its own etcd request, and the solvers were imported only then. | Arrays: 2.56 s became 0.29 s for 375 entries. Requests are concurrent and the import is early; those two were not timed separately. |
| The leading satellite's host was called slow. | Probably the leader's own work, which counted for its host. Three such rounds would exclude the host. | Under a lease, one busy satellite does not count. |
| `resume` applied a scheduled `corrupt_disk` twice. | In orbit, the new time service started before the last boundary. On the ground, the epoch of an amendment was repeated. | The boundary never goes back in orbit. On the ground, the disk is restored from a copy first. |
| `resume` changed the model after a restoration. | The repeated round sampled tiles that its first execution had restored. | Restored tiles are used only after their commit. |
| `resume` during a scheduled pause changed the result: 244.7 s against 303.3 s. | A new time service polls every satellite, but a running one noticed a failure only at the satellite's next event. | Both note it at once. That job then gave 303.3 s after 23 kills. |
| Parcels crossed a scheduled partition. | A host that was down when a plan drew the fault never learned it. | The coordinator repeats the active faults, and draws them again from the log. |
| At the reserve, one checkpoint arrived in 180 rounds. | Plans spent all income, so the downlinking relay refused every parcel. | The planner reserves energy for downlinks. |
| `check` reported five kinds of false violations. | A refused parcel, a returned tile, the order of events on different hosts, and two counts in the summary. | Each is fixed in the checker. |

Four more were fixed later:

| Symptom | See |
|---|---|
| With random scheduled faults under a lease, 35 to 53 kills of the job changed the result in three of three runs, in one from 550 s to 650 s. | `resume-under-a-lease.md` |
| With a downlink of 300 kbit/s and drained relays, no checkpoint was completed for 6,900 s. Doubling the pause after a lost report changed nothing. | `leader-in-orbit.md` |
| Without an archive, a job ended with missing tiles of which a former owner still had a copy: 59 of 716 in one run. | `last-copies.md` |
| `check` said `violated` for damage that no satellite noticed before the end, and the driver excused that code. | `last-copies.md` |

### Tests that changed

| Change | Judgement |
|---|---|
| The cluster tests' policy alternates by round, not by mission time | The test was wrong. An amendment moved epoch 17 from 539.0 s to 540.8 s, so the policy itself asked for other moves. No assertion changed, and a second reader agreed. |
| Without an archive, the old disk is 150 s old, not 50 s | Former owners now replace the newest tiles, so the old row lost none. A new test requires that replacement. |
| A rebuilt contact file may be shorter than the original | The planner now looks beyond the job's end. One file must still be a prefix of the other, and `check` must find every used row. |

### Five machines

600 satellites with 1,000 tiles each, `fast`, policy `full`, to 0.89. Five 6-core hosts ran the job, three
of them with etcd and a coordinator, and a sixth machine recorded the log. In all runs its record equalled
the final log, no tile was missing, and `check` found no violation.

| Code | Faults | Mission time | Moves | Median round | Longest times between rounds |
|---|---|---|---|---|---|
| 4664ec4 | Power loss on each host in turn, and four partitions | 625 s | 193,135 | 0.97 s | 17.3, 14.4 and 8.9 s |
| fd9d1c4 | None. Three hosts lost power after the end. | 172 s | 436,873 | 1.45 s | 2.5 s |
| fd9d1c4 | Three power losses, three partial partitions, and a scheduled partition of every second satellite for 120 s | 478 s | 462,537 | 1.41 s | 38.0, 18.3 and 14.1 s |

The last two columns are wall-clock times. In both runs with faults, the first power loss hit the leading
satellite and the time service together, and the next round followed after 8.9 and 8.3 s. The longer gaps
had more than one fault, except for the 17.3 s of the slow replay and the 14.1 s of a one-way partition.
Both runs are `incomplete`, since power losses took the end of a history.

The last run also showed that tile traffic starved the replication. The standby took over from epoch 8
while the leader was at epoch 22.

Wrong guess: satellites kept missing their hops long after the first run's power losses, which looked like
stale TCP connections. They were refusing plans, because of the lost gauges.

### The repetition on e2c8643

On one machine, 44 runs met 311 real faults and all reached their target. `check` found no violation.

| Job | Runs | Without real faults | With them |
|---|---|---|---|
| `full`, all 20 cases, and two of them again on one core | 23 | 222.4 s | The same result in every case that requires it. Otherwise 230 to 743 s. |
| A partition forks the chain for 90 s, while classes are swapped | 6 | 396.5 s | The same after `resume`. Otherwise 373 to 1,197 s. |
| With a ground archive | 6 | 228.0 s | 280 to 367 s, and every lost tile restored |
| All stations out for 120 s, with low batteries | 5 | 399.8 s | The same after `resume`. Otherwise 368 to 452 s. |
| `floor:100` with random scheduled faults | 4 | 416.8 s | 473 to 1,479 s |

The audit raised one alarm, which was its own mistake. It charged a destination for a duplicate parcel that
was sent 257 s after the bundle had arrived, and was never received. It now matches a reception by its time,
and the same record then passed.

Two three-host runs were `incomplete` although no tile was missing, because `check` could not derive some
classes' checksum sums. Other hosts report sums over everything that they hold, and retained copies keep those
ranges from lining up. The audit read every owned tile intact. `check` now splits a received segment into one
piece per tile. `tests/checker/tiles/test_inventories.py` reproduces the case. The three-host runs were not repeated.

On five machines, the same source ran with a partition that forked the chain between two halves of the fleet,
three power losses and three partial partitions. The first power loss hit a leading satellite and the time
service. The job moved 462,783 tiles and reached its target in 363 s, with 91 rounds and 20 abandoned ones.
`check` passed with nothing unverified, and so did the audit on every host.

| Time between rounds | Median | Longest |
|---|---|---|
| Wall-clock | 1.84 s | 23.0, 17.9, 12.6 and 12.4 s |
| Mission, over all forks | 2.8 s | 11.5 and 10.5 s |

So at 600 satellites with a leader in orbit, rounds do not always resume within 10 s of a host's failure.

An attempt to reproduce those gaps used three hosts that shared six cores of one machine, with 600 satellites. A host
was frozen, killed after 6 or 20 s and started again, so that its peers got no TCP reset at first.

| Job | Host failures | Longest wall-clock time between rounds |
|---|---|---|
| `full`; the host has the leading satellite and the time service | 2 | 4.0 and 4.6 s |
| `none` with 20,000 tiles a satellite; the same host | 12 | 2.7 to 3.5 s |
| The five-machine job with its scheduled partition; each host in turn | 3 | 8.7, 3.7 and 5.6 s |

Detection, etcd's election and the replay take 2.2 to 3.1 s. The rest is epochs without a round, in which the new
leader finds the missing third of the fleet one layer at a time. The 23 s did not recur, so its cause is unknown. These
runs had neither partial partitions between hosts nor real power losses.

Wrong guess: that rounds wait while a returning host reads its tiles. Commit f0559f6 kept such a host out until all its
satellites had answered. With 3.1 GB evicted from the page cache, the longest gaps after the return were 1.6, 2.2 and
1.8 s with it, and 2.9, 1.8 and 1.7 s without, in alternating runs. The whole fleet was back 0.6 s later. Three pairs
with a warm cache showed no gain either, so it was reverted.

## The check of returned tiles, model workers and the new planner

The documents had gained promises that the audit did not compare. Its author again wrote none of the product's code.

| Promise | Compared with |
|---|---|
| The failure of a model worker or another auxiliary process changes no result. | The new case `auxiliaries` kills or stops them during a broadcast. The model, time and energy must equal those without faults. |
| Changed bytes lose only that tile, and damage that nobody noticed gives `incomplete`. | The new case `unnoticed_damage` corrupts one received tile of every satellite in every epoch. Only those tiles may be lost. |
| `resume` returns the tiles of `recoverable_tile_count`. | The audit must find that many intact copies. It then resumes the finished run, and audits it again. Only one run, on 179b611, ended with such tiles. All 226 missing ones were then returned or restored. |
| `min_reserve_margin_wh` covers all forks and bundles. | It may not exceed the margin of any battery integral. |
| Scheduled faults do not change the result of `resume` under a lease. | Random scheduled faults with 60 kills of the job gave the same result. With scheduled disk faults and 17 kills, the time, moves and losses were equal; the audit cannot judge P1 there. |
| Stored runs stay usable. | Commit de1bb2a was killed while tiles moved in six jobs: led from the ground and from orbit, with `kfac`, `conv_net` and `planned` on a split mesh. The new code checked, resumed and reported each, and the audit passed. |

### Findings

The first 33 runs of the old cases used seed 0 and found nothing. The last finding below appeared only with other seeds.

| Symptom | Cause | Fix |
|---|---|---|
| Five failures of a model worker in 16 rounds ended the run with exit status 1. | Only a long uptime counted as progress, although the worker had served whole rounds. | 94f585a counted its updates. |
| The same case then failed for the history sync. | That fix covered only the workers. | A new epoch resets the count of every service (9e6fb4f). |
| Five failures of one satellite in 13 and in 17 epochs ended two runs. | Only training counted as progress, and a standby never trains. | Two completed plans count too, or five after a failure during training (9e6fb4f). |

The new case had a mistake of its own. It damaged five tiles while the run was writing its final inventory, and `check`
rightly said `violated`. The files' times showed this. The case now stops at the log's `Finish`.

### Tests that changed

| Change | Judgement |
|---|---|
| The simulator's planner handed over from a drained leader, after seed 3000156 failed | Weaker, since the product had no such rule. The product has it now, the simulator's copy is gone, and the seed passes. |
| `check` accepts damage that the run's own final inventory found | Weaker by design: a store that wrote bad bytes itself now gives `incomplete` instead of `violated`. It never gives `passed`. Removed tiles and later damage remain violations, and the audit accepts only its own damage. |
| The fault check no longer excuses `final-store-incomplete` | Stricter. |
| Without an archive, the old disk is 120 s old, not 150 s | As strict. At 150 s, `stale_live_disk` now gets all its tiles back, which a separate run confirmed. No assertion changed. |
| The quick simulator test adds low-energy seeds until one has a refusal | As strict, because every seed that it runs must pass. |
| The test of a fixed policy's lease uses `none` instead of `full` | It covers less, but hides no regression: `full` takes 1,382 s on that scenario with `auto` and with `orbit`, and took 1,697 s. |
| Planner tests of class recency, energy prices, lease risk, balanced participants and replica reservations were deleted | They went with their rules. |
| About ten planner tests have other inputs or expected values | They follow deliberate changes of the rules, and none tests a fault. Two are looser: up to 15 tiles of a stock may return, and the test of tile reuse needs a target of 0.9. |

### The repetition on fb7b817

On one machine, 58 runs covered all 22 cases, with 383 real faults and 1,279 corrupted tiles. All reached their target.
Neither `check` nor the audit found a violation, and nothing was unverified. Nineteen runs were `incomplete`, because
tiles that the driver had destroyed were still missing. The six stored runs of de1bb2a and 300 new simulator seeds passed too.

| Job | Runs | Without real faults | With faults that may change the result |
|---|---|---|---|
| `full`, all cases | 23 | 281.8 s | 250 to 725 s |
| A partition forks the chain, while classes are swapped | 5 | 309.8 s | 395 to 523 s |
| With a ground archive | 5 | 249.8 s | 214 to 476 s |
| The same with large tiles, to 0.6 | 2 | 52.6 s | 52.7 s |
| `split_mesh` with `planned`, seed 174, which moves tiles only after faults | 6 | 152.9 s | 297 s after kills; 1,305 to 14,453 s after lost disks |
| The same with seed 178, which moves 2,793 tiles with three handovers | 3 | 767.5 s | 812 s |
| `floor:100` with random scheduled faults | 4 | 680.5 s | 408 s |
| `conv_net`, with three memory thresholds set to 0 so that it runs as a large model does | 5 | 97.1 s | 142 and 694 s |
| Led from the ground | 5 | 977.0 s | 1,027 to 1,346 s |

The longest wall-clock time between commits was 19 s under `overload`, and otherwise 5.3 s.

On five 6-core machines, 600 satellites ran `fast` with `full` to 0.90, and a scheduled partition forked the chain for 70 s.
The target was raised from 0.89 so that the job outlasts all faults. One run used `rings` with `planned` instead, and had 71
handovers. In every run the observer's record equalled the final log, no tile was missing, and `check` found no violation.

| Code | Job | Real faults | Mission time | Moves | Median round | Longest times between rounds |
|---|---|---|---|---|---|---|
| 22c45a9 | `fast` | None | 310 s | 477,853 | 1.95 s | 11.6, 6.1 and 5.4 s |
| 22c45a9 | `fast` | Five power losses, three partial partitions | 397 s | 465,276 | 2.00 s | 27.2, 12.9 and 10.4 s |
| 369658c | `rings` | A power loss on each host, one partial partition | 7,621 s | 24,017 | 0.33 s | 28.2, 14.5 and 8.5 s |
| fb7b817 | `fast` | Five power losses, three partial partitions | 429 s | 442,836 | 2.16 s | 18.2, 12.4, 11.3 and 10.2 s |

The last two columns are wall-clock times on virtual machines whose speed varies by up to a factor of 2.

On fb7b817, four power losses hit the time service and three hit a leading satellite; two hit both. The job had 94 rounds and
41 abandoned ones. In mission time, the median between rounds was 2.8 s, and the longest were 20.2 and 11.9 s. The audit found
nothing on any host. The verdict is `incomplete` for one unverified `causality` check among 1,201,165 events, since a power
loss takes the end of a history. In the two earlier runs with faults, the audit likewise missed 2 debits and 8 training events.

Rounds still do not always resume within 10 s of a host's failure: all four gaps above 10 s followed a power loss. The log
itself stood still for at most 11.2 s. On a split mesh, one failure can cost far more mission time. In the `rings` run, no round
completed for 4,097 s around the power loss of the leader's host. That was not investigated.

### The repetitions after the last fixes

21,000 new simulator seeds on fb7b817 had five failures with [three causes](lease-simulation.md): one in the time service and two
in the checker. After their fixes, those five and 10,000 further seeds passed on ed2675a. The whole check then ran on that commit, and
again on cf76f80, which speeds up large models. Each time, all 58 runs on one machine passed the audit. On cf76f80, 19 of them were
`incomplete`, and the longest gap between commits was 22.5 s, in `hosts_orbit` on a machine that was also running other jobs.

| Code, five machines | Mission time | Moves | Median round | Longest times between rounds | Unverified checks |
|---|---|---|---|---|---|
| ed2675a | 384 s | 473,681 | 2.24 s | 32.0, 21.1, 13.4 and 12.2 s | 22 of 1.2 million events |
| cf76f80 | 500 s | 468,901 | 1.87 s | 18.4, 18.1, 17.1 and 10.9 s | 180 of 1.4 million |
| b2df611 | 330 s | 471,268 | 2.40 s | 21.1, 20.0, 19.0 and 15.9 s | 127 of 1.1 million |

None had a violation or a missing tile, and the observer's record equalled the final log. The last row follows a fix to the
planner. Only its first power loss hit a leading satellite, which led one side of the fork. On that commit, the check on one machine
and 2,000 new simulator seeds passed too.

## The check of 0.4.0

On commit ebdc7c2, all 25 cases passed the audit on one machine, with 24 satellites and a leader in orbit. The check was not repeated on several machines.
Of 10,000 new simulator seeds, two failed with [one cause](bugs/journal-repair-removes-new-copy.md). After its fix, 4,000 storage seeds passed, those two among them.

## With sparse plans and log compaction

On commit 1d097019, all 26 cases passed the audit on one busy machine, with 24 satellites and a leader in orbit. Ten of them have the verdict
`incomplete`. Four had a rescue, which no earlier run of the check had exercised.
