# The rules for transfers and failures

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.
The code now says *carried tiles* for a stock, *leadership transfer* for a handover, and *lease renewal* for the ground's notice.

## Transfers

A transfer stays open for as many epochs as it needs, and the owner keeps training on its tiles until
the handoff. A tile is 65,536 *fragments*, and a plan reserves a *span* of them on a route. Each tile has
a checksum, which is verified on every read and receipt. A sender deletes its copy only after the commit.
With `ground.archive = false` or a leader in orbit, it also waits until the new owner has reported the tile intact.

Without an archive, a satellite deletes only the copies that a plan *releases*. It reports any copy that its plan does
not list, such as one from a closed transfer, an abandoned fork or an old disk. A copy is released once the ground has
committed its handoff or its report, and the owner has since read the tile intact. The owner reads it again just before every report
until the copy is deleted. If the owner loses the tile or falls silent first, the release is revoked. So it is if the owner
lost the tile while the job was stopped: `resume` verifies these tiles before its first plan.

| Situation | Outcome |
|---|---|
| Tiles arrive after the target's report | Its reports repeat the receipt until a commit hands them off. |
| A tile takes longer than an epoch | Each plan reserves the next span. The target syncs the partial tile. |
| Satellites leave ground reach | Their last plan reserves links up to their return. They debit the energy at once, and execute them alone. |
| A later plan needs a reserved link | The displaced fragments are lost. So are those due during an amendment, a coordinator outage or a missed plan. |
| Fragments are lost | Complete tiles are handed off, and the others requested again. A transfer of one tile resumes. |
| A partial tile has no route for 1.5 orbits | A move is given up. A restoration is not. |

Relay buffers do not count against `storage_bytes`. A satellite's missing tiles do, since they may come back. If copies that the leader does not know of leave too little of it, a
satellite divides the rest among its inbound streams when the epoch begins, newest first, and refuses the other tiles.

## Failures

A node stops waiting for a neighbour when the planned hop's time has passed, and its report names that
hop. It also names the node's dead links. The leader knows only its plans and the reports that reach a station. Messages of an older term,
epoch or attempt are refused.

| Situation | Outcome |
|---|---|
| A satellite is a suspect | It gets only probes, through a rotating parent. If none fits in an epoch, as behind distant or one-way links, a separate epoch probes it. Those take at most a tenth of the time from the rounds. |
| It is unconfirmed | It trains and relays over other parents, but a commit does not rely on it. |
| A link is dead | Plans avoid it until a report omits it. |
| A link belongs to a new suspect, or a model or tiles timed out on it | Only probes use it, for 120 s or until one succeeds. |
| The model breaks off | The satellites behind it report without training. |
| A sum breaks off | Its parent leaves it out. If the parent had begun to send, every sum on that path is void. |
| Enough updates arrive | The round commits at its deadline. |
| Too few arrive | Up to two amendments collect the rest, or in orbit one, in the round's repair window. Failing that, the epoch commits only handoffs and energy. |
| The leader fails | The next one charges the open plan, and collects what was computed with an amendment. |
| The whole job is stopped and resumed | The open epoch is *rewound*: it is executed again for the same debit. |

## Lost tiles

By default, the ground has an archive of every tile, from which it uplinks lost ones as charged, low-priority
transfers. With `ground.archive = false`, a tile whose last copy was destroyed stays missing. The run trains
on the remaining tiles. Its verdict is `incomplete`, and it exits 4 if it reaches the target.

A missing tile counts again once its owner holds it intact, for example after a read outage or when a directory is put
back. Without an archive, it also passes to any other satellite with a copy: a former owner, or the receiver of a
transfer that did not complete. No plan deletes such a copy; Transfers has the rule. With an
archive, this holds only for a former owner after a handoff in orbit, and the ground restores the other tiles.

A copy is deleted once the tile's owner has reported it intact. If the owner's disk fails in a running job, between that
report and the deletion, the tile is lost unless the ground has an archive. No protocol can avoid that, and the same failure
just after the deletion loses the same tile. Damage to a stopped job has no such window: `resume` verifies these tiles first.

After the target, a run goes on only if a satellite may have lost tiles: the scenario has a fault that damages a disk, a satellite has
reported a loss, or one has been silent for a reason outside the scenario. Scheduled crashes, pauses and link failures alone never delay the end.
After the last scheduled disk fault, one complete report from a satellite is enough, even if it then fails again.
The run then continues until the horizon or `cluster.restoration_timeout_s`, or until it has heard from these satellites and has brought back what they can:

| Job | Awaited satellites |
|---|---|
| With an archive, or resumed | All |
| Without an archive | The owners of tiles that have a second copy. If tiles are missing, also every satellite that has not reported since the last loss. |

Mission time does not repair a host. The satellites of an absent one are awaited only for
`training.max_contact_wait_s`, and the others then for half of the time up to the horizon. The rest is left for `resume`.

At the end of a run, every host reads and verifies all of its tiles, and host 0 appends these *inventories* to the
commit log. A tile counts as present only if its owner's inventory has it. The summary's `missing_tile_counts` and
`unscheduled_fault_count` therefore include damage that no satellite had noticed, and the verdict is `incomplete`.

A host that is down at the end gives no inventory, so all of its tiles count as missing. `unverified_tile_count` says how
many are missing only for that reason. `recoverable_tile_count` says how many missing tiles some satellite holds intact.
`resume` verifies, restores or returns them. A run that has missed its target continues only with new stopping settings.
A job with a fixed duration restores nothing after its horizon, and exits 4 if tiles are missing then.

| Damage | What is lost |
|---|---|
| A satellite's directory is emptied or replaced, even while it runs | The tiles that the directory lacks. The satellite reports them at its next plan. |
| A segment is truncated in place | The tiles that it lacks. The satellite finds that when it uses the segment, or else in [a periodic scan](../long-moves.md#noticing-a-changed-file). |
| Bytes of a tile change, or a read fails three times | The tiles that the changed bytes or the unreadable 4 KiB sectors touch. A sector holds the references of 512 initial tiles. They stay on the disk, are read again at every plan, and come back once they verify. |
| A satellite's journal is corrupt, unreadable, truncated or deleted | No tile. A running satellite writes a new journal from memory. A restarted one identifies the tiles by their checksums at its next plan. |
| A model in `tensors/` is deleted or damaged | Nothing, if `models/` or `model.safetensors` has an intact copy. A run copies it back when it writes its results. Damage in place also affects the hard link in `models/`. |
| A version of a finished run is deleted from `models/` or from `tensors/` | Nothing, if the other has it intact. `check` reports it until `resume` has restored it. |

## Failed links

A trainer in a large mesh is about 25 links from the leader, so one failed link can cut off hundreds of updates. The leader
is told of no fault. It uses these measures, which cost nothing until a link fails.

| Measure | When | What happens |
|---|---|---|
| Reports name dead links | Always | A satellite lists each of its open contacts that has no carrier. Plans, tiles included, avoid that link until a report omits it, or for 120 s. The satellite behind it becomes a suspect only if no working link reaches it. |
| Plans prefer confirmed links | Over 2% of the known links are dead | A contact that no report has covered yet is used only if a satellite needs it. |
| Reports retrace their plans | A satellite leads, and a link is dead | A report returns on the path by which its plan came, if those contacts stay open. It then depends on one path instead of two. |
| Buffered sums | A satellite leads, and sums have broken off in two of its last 16 rounds | One relay on each path receives its children's sums completely before it sends its own. A sum that breaks below it then loses at most a tenth of the updates. This lengthens a round by one hop. |
| Waiting out a failure | Suspects or slow links make every possible round over three times as long as usual | Short epochs probe for a third of that round's length, and only then does the round start. In orbit, it also needs reports from half of its trainers. |
| Survey | A satellite leads, and many satellites are silent | A short epoch without training asks the silent satellites for their dead links. It takes about 0.35 s with 600 satellites. |
| Repair window | A satellite leads, and two of its last four rounds have lost updates | The round reserves time before the leader's step, about 1.1 s with 600 satellites. The leader plans an amendment over the links that the round's reports have just confirmed, and collects the missing updates. |

The planner uses a survey or a window only if it costs less time than the lost updates would. A leader on the ground
uses amendments after the round's deadline instead.

These limits remain:

- A satellite that misses the plan or the model does not train in that round. No neighbour forwards them unplanned.
- A round has at most one amendment in orbit. Under `training.energy_budget_wh`, the leader omits one that the budget does not cover.
- A satellite senses only scheduled faults and failure shares. Timeouts reveal a killed process or a cut between hosts.

## Scheduled faults

Faults act on the real processes, sockets and directories. The planner is not told about them.

| Kind | Target | Effect for `duration_s` |
|---|---|---|
| `crash` | Satellites, stations, `coordinator`, `leader`, `standbys` or `all` | SIGKILL. The restarted process verifies its store. |
| `pause` | The same | SIGSTOP. |
| `partition` | The cut-off side | No message crosses. |
| `link_drop` | The two ends | The same for one link. |
| `wipe_disk` | Satellites, `leader`, `standbys` or `all` | SIGKILL, and the directory is emptied. |
| `stale_disk` | The same | SIGKILL, and the directory is replaced by a copy from `duration_s` earlier. |
| `corrupt_disk` | The same | SIGKILL, and up to 8 tiles of each segment and 2 journal records of each type are damaged. |
| `full_disk` | The same | Appends fail with ENOSPC. |
| `wipe_live_disk`, `stale_live_disk` | The same | As `wipe_disk` and `stale_disk`, but the process runs on. |

- Times are mission seconds. `;` joins targets, and faults may overlap. An empty `duration_s` means 0 for
  `crash`, `corrupt_disk` and the wipes.
- At `time_s` the target stops acting, even in mid-transfer. The signal and the disk damage follow at the
  end of the current plan. The fault lasts until the end of the plan in which its duration expires. A seed therefore
  always gives the same result, unless `planner.planning_s = "measured"`.
- A crashed or paused station loses all its links. `all` is every satellite and the coordinator. Disk faults spare the commit log.
- `leader` is whichever node leads at `time_s`, and `standbys` are the satellites that stand by for it. A target that is both
  such a keyword and a node's name exits 2. Until a stale-disk fault of a role strikes, the run keeps an old copy of every satellite's directory.
- If no plan contains `time_s`, as during a handover, a role's fault strikes at the start of the next plan. In orbit it still ends at `time_s` + `duration_s`,
  and after that only its disk damage is applied. The row's other targets are struck at `time_s`, as a fault of their own.
- If the ground leads, a stopped `coordinator` loses its open plan's reports. That adds `duration_s` to the mission
  time even if a standby takes over at once. Overlapping outages add up, and the commit follows the last. If a satellite leads, all stations are out and
  training goes on.

`faults.random_per_epoch` draws a Poisson number of faults per epoch from the seed, within `random_kinds` and
`random_max_duration_s`. To compare jobs whose epochs differ in length, use `faults.random_per_hour` instead. It counts each second of
mission time once, and only while some plan runs. Random faults strike the nodes and links of that plan. Three quarters of them start during a transfer, if there is one. A tenth of the crashes
and pauses target the leader.

The commit log records each fault with its nodes and times. The summary counts the faults
and their effects, and the report gives each fault's cost. A fault of a role that no node has is not counted.

A disk fault in the last epoch is applied before the final inventory, so its tiles are missing. If the job ends before
the fault's time, as with `resume --finish` in the middle of an epoch, the fault is neither applied nor counted.

## Slow links, slow processors and low income

Three kinds multiply a rate by the column `factor`, which is from 0 to 1. They last exactly `duration_s`, and the factors of
overlapping faults multiply. Their targets are node names or `all`. They cannot be random, or aimed at `leader` or `standbys`.

| Kind | Target | `factor` multiplies |
|---|---|---|
| `slow_processor` | Satellites | The speed of local training |
| `slow_link` | The two ends of a link. One node stands for all its links, and more than two for the links between them. | The rate, in both directions |
| `low_income` | Satellites | The energy income |

The planner learns of them only from measurements. Each report names the satellite's slow links and its processor's speed. If the ground
leads, each station also measures the links of its own hops, so it needs no report. Later plans use those rates. A rate expires if it is not
measured again for 120 s or four epochs, whichever is longer. If over 1% of the crosslinks are slow, plans assume the same of those that no
report has seen yet. A station's next passes are assumed to be as slow as its last.

- **A throttled satellite** stops training at the planned time, and sends the samples that it has finished. The fault does not slow a
  leader's or standby's server step, or its planning.
- **On a slow link,** a bundle arrives late. A planned message that cannot end in its reserved interval times out, but the link
  does not count as failed. An amendment collects a late update if it fits, and tiles are sent again. A satellite whose model is late
  misses that round. If all links slow down at once, the job therefore loses one or two epochs, and then trains at the lower rate.
- **A satellite with low income** admits each plan by its gauge and its present income, and refuses what it cannot afford. If the level
  reaches the reserve anyway, it shuts down and does nothing more for that plan. It draws no more than its income, not even its idle load, until the
  level rises again. `check` verifies P4 against the true income.

## Corrupted updates

The kind `bit_flip` inverts one seeded bit in the next update that its target is planned to finish after `time_s`. Its targets are
satellites' names or `all`. `faults.bit_flip_share` does the same in a share of all updates. The bit belongs to the
vector that the algorithm returns, before that is encoded.

Before it encodes an update, every satellite looks for a single element that is not finite, or over 16 times the norm of all
the others, and sets it to 0. It does so also without faults. An algorithm of your own may send such an element on purpose, so
there only one that is not finite or over 1,024 is removed, and a smaller error passes. The test does not depend on the size of
the update, so it spares the large updates of rare classes. An update in which many elements are too large still counts as divergence.

The summary's `repaired_update_count` counts these repairs. `corrupted_update_count` also includes the injected flips that were too
small to find. Statistics that an algorithm sends beside its update are neither flipped nor repaired.

## Failure shares

Three keys make a share of the fleet fail throughout the job. The planner is not told.

| Key in `[faults]` | On average, at any time, this share of | A failure |
|---|---|---|
| `contact_failure_share` | the crosslink contacts is down. | No message crosses the link, in either direction. |
| `ground_contact_failure_share` | the ground passes is down. | The same, between one station and one satellite. |
| `satellite_outage_share` | the satellites is down. | A `crash`. |

Failures come in bursts. For each link and satellite, time is divided into slots of `faults.burst_s` (240 s by default), and each
slot fails with the probability that the share gives. A failure can therefore begin or end in the middle of a contact, and some are
under way at time 0. A hop that overlaps one is lost from there on. The slots depend only on the seed, the nodes and the time,
so all policies meet the same failures, and `check` recomputes them.

The slots of every sixteenth satellite begin together. The log and the summary count the satellites that crash together as
one fault. They do not list the failures of links. Like any crash, an outage lasts until the end of the plan in which it expires.

The share of the satellites that miss an epoch is therefore higher than `satellite_outage_share`, and much higher if epochs are longer than
`faults.burst_s`. Keep `burst_s` several times as long as the longest epoch.

## Unscheduled faults

These happen to the machines, not in the mission. One that costs a round changes the model, so the summary
counts them in `unscheduled_fault_count`. A damaged store counts once. A scheduled disk fault explains only the tiles that it
destroyed, but it also explains any later damage to that store's other files. `T` is `cluster.failure_timeout_s`, and a timeout counts only
time in which its observer ran. After any exit below, `resume` continues the run.

| Event | Outcome |
|---|---|
| The job is frozen, or its machine is overloaded | No result changes: a process that waits for the CPU is neither blocked nor hung. If only one of several hosts is overloaded, that host is slow (below). |
| A satellite's disk returns an error, or a file on it is corrupt | The satellite refuses what it cannot store, and sets aside what it cannot read. Its first error is printed. |
| A satellite or coordinator dies | The launcher restarts it. A satellite misses that round. |
| A process is stopped or traced for `T` while its peers run | The same. Shorter stops add up if they take more than a fifth of the time. |
| A satellite hangs | The launcher restarts it after 2 `T` if it is blocked, after 20 `T` if it waits for its disk, and after `cluster.stall_timeout_s` if it computes while all others wait. Time in which it waits for the CPU does not count. |
| An auxiliary process dies, is stopped or hangs | The launcher restarts it and prints a line. No result changes, so the fault is not counted. These processes send heartbeats, sync the history, copy tensors, verify stores and compute the forecast. |
| A worker of any command (provisioning, pilot, `check`, `plan`, `report`) is stopped or blocked | A stopped one is continued after 3 s. If one does not run for 300 s, the command exits 3. The limit is `cluster.stall_timeout_s` for the pilot, and for the trial round of a custom model, which exits 2. A wait for a file lock does not count. |
| A custom policy or predictor loops or blocks in `plan`, or in another command's worker | The worker is ended once one call has lasted `cluster.stall_timeout_s`, without its waits for the CPU. `plan` exits 3. |
| Local training or a custom server step loops in the trial round of a custom model or algorithm | The same limit applies, and the command exits 2. |
| The forecast is still running `cluster.stall_timeout_s` after the job's end | The run finishes without a forecast. |
| A process fails 5 times without progress (20 for SIGKILL, SIGTERM, SIGINT and SIGHUP) | The run exits 1 with the name of the process and the cause. The two kinds of failure are counted separately. A satellite makes progress if it trains, completes two plans (five after a failure during training) or is idle when it fails three epochs after its start, and a coordinator or permanent auxiliary process if a new epoch begins. |
| A host is silent for `T`, most of its satellites are stopped, or it cannot reach another host | It is left out until that ends. This includes a path that drops large packets, a firewall that blocks the port of one of its satellites or of the leading coordinator, and a launcher that waits 3 `T` for its disk while the other hosts' disks respond. Of two hosts that cannot reach each other, only one is left out. |
| A host is slow | It is named in the progress and in `status`. It is left out after three slow rounds out of five, or when it has been blocked for 3 `T` in one round. It rejoins when its synced writes are fast again. |
| The leader cannot commit, or its host is the slow one | A standby replaces it. |
| No majority of the hosts would remain | The job waits without spending mission time, and exits 3 after `cluster.stall_timeout_s`. |
| Any other wait of the leader lasts `cluster.stall_timeout_s` | The run exits 3, and says what the leader was waiting for. |
| The leader deadlocks or loops, as in a custom policy | The run exits 3 after `cluster.stall_timeout_s` if the leader waits for the planner's thread, and otherwise after twice that. Time in which it or one of its subprocesses waits for the CPU does not count. On several hosts, a standby replaces a leader whose planner's thread hangs. |
| The leader is paused inside a SQLite append | Standbys wait until it is restarted. |
| The commit log cannot be written, or the run's disk is full | Exit 3 or 2, with the cause. On several hosts, a full disk stops only its own host if a standby can take over. |

A host is slow in a round if it needs more than `T` / 2, and five times as long as the other hosts. A factor of
1.5 is enough if its satellites were blocked five times as long as the others, because CPU load cannot cause that.

Before a satellite acts, it writes the debit to its battery gauge, which lies outside its directory. The gauge is synced before the action
is recorded, is stored, or reaches the leader or another host. A satellite therefore forgets no debit of such an action, even if it loses its disk
together with its host's power. The same write holds a copy of the journal's newest account. An algorithm's state on a satellite is durable
before its round's report reaches the leader or another host. Without scheduled faults, a host's satellites [share these syncs](../group-commit.md).

SIGKILL keeps the page cache, so a missing sync shows only in a
real power loss or the simulator.
