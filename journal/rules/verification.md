# The methods of verification

These are the methods at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.
The code now says *carried tiles* for a stock, *leadership transfer* for a handover, and *lease renewal* for the ground's notice.

## The simulator

The simulator runs the production leader, satellites, stores, planner and trainer in one process, on an
in-memory network, disk and log. A seed replays byte for byte, given the same source, libraries and BLAS kernel.

```text
python -m orbital_rebalancer.simulation --seeds 0-9999 --jobs 8
```

It prints each failing seed with its cause, and then exits 1. A seed selects a small job from
`simulation/jobs.py`. Seeds from 1,000,000 have transfers that outlast rounds. Those from 2,000,000 add
`planned`, every algorithm, stripes and further faults. In those from 3,000,000, a satellite leads. Each seed scales each of `FAULT_RATES` by 0, 0.3, 1
or 3 during the first 8 epochs:

| Faults of | Kinds |
|---|---|
| The network, which always reorders | `duplicate`, `reset`, one-way `partition` |
| Processes, at any effect or disk operation | `crash`, `pause`, `leader_crash`, `leader_pause`, `crash_all` |
| Disks | `power_loss` (lost and torn writes), `wipe_disk`, `stale_disk`, `corrupt_disk`, `full_disk`, `sync_error`, `read_error`, `bit_rot` |
| The planner | `energy_overestimate` |
| Seeds from 2,000,000 | `wipe_live_disk`, `stale_live_disk`, `scheduled`, `launcher_crash` |
| Seeds from 3,000,000 | `lost_gauge`; and for up to 40 s of mission time, `fork_partition`, `station_outage`, `role_crash`, `role_pause` |
| Seeds from 4,000,000 | `role_kill`, `coordinator_kill`, `relay_rollback` |
| Seeds from 6,000,000, with either leader and with or without an archive | `read_outage`, `bad_sector`, `truncated_journal` |

A seed fails if the checker finds a violation, if a store unlinks the last intact copy of an unreleased tile,
or if the code raises or deadlocks. It also fails unless every
satellite rejoins with all its tiles within 30 epochs in reach of the leader, and a round then commits. `tests/simulation/test_seeded_bugs.py` patches
bugs into the production code, and requires the checker to name each.

Satellites lead the seeds from 3,000,000. Their jobs, in `simulation/orbit_jobs.py`, have standbys and random
handovers, and some have long transfers, low energy, a budget, no archive, slow ground links, pretrained weights or
short leases. Faults begin during the first 9 epochs. Before the job's horizon, the ground must then commit a
further version, no satellite may be silent, and every surplus copy must be freed. A job may instead end because it
has reached its target, spent its budget or lost every tile. The output's `seeds.*` rows count the seeds that really
had a fork, a handover, a rescuer and so on.

The seeds from 4,000,000 have an energy budget. Their jobs include slow server steps, surplus rounds, and
extensions of the horizon or the budget. A binding budget is spent to its end, and an ample one must not end the job.
Two thirds of them plan repair windows from the start. In the seeds of every range, the debits must never exceed what
the meter has charged in the log so far.

The seeds from 5,000,000 run the jobs without an archive, led from orbit or from the ground. They also wipe the sender
or the receiver of a transfer, or corrupt its tiles without its knowledge. Such a seed fails if a satellite deletes a
tile of which no other satellite had intact bytes at its last report.

The seeds from 7,000,000 run the orbit jobs with 500 s of faults and every search of the planner. Half of them have downlinks of
5 Mbit/s, and the job with short contacts has one station. They must recover, and if they reach their target end, within 60 epochs.

The seeds from 9,000,000 run the orbit jobs with small batteries, and add `slow_link`, `slow_processor`, `low_income` and `bit_flip`.
The ground leads about a third of them. Three in ten also have the failure shares. Those never stop, so such a seed ends after 400 s and need not recover.

The seeds from 12,000,000 run the orbit jobs with satellites that capture their tiles during the faults. Half of them have stores
that fill up, and the ground leads about a third.

The seeds from 13,000,000 run FedBuff. After the faults, a step must apply an update of every satellite in contact.

In the seeds from 14,000,000, the ground trains. After the faults, it must take over further tiles and commit a round.

Any change of the planner reorders a seed's events, so give each fix a directed test as well. Those in
`tests/protocol/orbit` remove one rule of the lease protocol at a time. With `RESUME_STEP_STRIDE=1`, they also
restart a job after every step, instead of every seventh.

Sockets, launchers, elections, SQLite and etcd are modelled; `tests/cluster` runs the real ones. The history and
log lose nothing. A sync does not fail during recovery, and no process dies between a failed sync and the
truncation that follows it.

### The model of the lease protocol

`benchmarks/lease_model` has explicit-state models of the chain, of the leaders' and standbys' roles, of how a new leader gets its
model, of the order of reports and heartbeats, of refused probes, and of probations. Change the model before you change one of these rules. `ablate` prints a shortest counterexample for each clause that it removes.

```text
python benchmarks/lease_model ablate
python benchmarks/lease_model search roles plan_count=2 message_count=2
```

### Starts, stops and restored directories

The seeds from 8,000,000 test `launch` and `resume` on one to five hosts. They run the production commands, down to the
requests to etcd, as threads in a seeded order. `simulation/starts/substitutions.py` replaces the I/O below them with in-memory
files, an in-memory etcd and a model of the launcher. If you add I/O to that path, add its substitute there.

```text
python -m orbital_rebalancer.simulation --seeds 8000000-8009999 --jobs 8
python -m orbital_rebalancer.simulation --seeds 8000123    # also prints each action and decision
```

| A seed draws | Kinds |
|---|---|
| Commands, on all hosts or on some, and possibly late | `launch`, `resume`, `--set` with valid and invalid limits, `--finish`, another job under the same name, `free-etcd --delete` |
| Changes of a directory | It is emptied, restored from a backup, moved or copied. |
| Compactions | None, some or one after every plan, so that entries leave etcd and old disks fetch them |
| Faults | Ctrl-C, a crash or a pause before any read or write, a repeated request to etcd, an unreachable or erased etcd |

Most seeds append the entries of a recorded job. Every hundredth trains a real job, which the checker then verifies; it copies no directory.
A seed fails on an exception, on a livelock, or if it breaks one of the rules in `simulation/starts/oracle.py`. After the faults, the
documented commands must finish the job and then extend it, unless the manual says that its log is lost.
`tests/simulation/test_start_seeds.py` seeds a bug for each rule.

These seeds do not cover gauges, histories, stored inputs, runs of earlier formats, or a directory on another machine.

### Host failures

A second simulator runs the production rules for host membership, leader replacement and process restarts on
3 to 7 modelled hosts. Each seed applies one fault. While a majority is healthy, commits must resume within 10 s,
and later rounds may take 1.5 times as long. Load on all hosts must change neither the leader nor the members.

```text
python -m orbital_rebalancer.simulation.host_faults --seeds 0-999
```

## The fault check

The fault check applies real signals, hangs, freezes, overload, disk damage and host losses to running jobs. It audits
the log, stores, steps and batteries of every fork with code of its own, and also runs `check`. It prints one line for
each case, and exits 1 on a violation. It needs `etcd`, and permission for `ptrace`.

```text
python -m benchmarks.fault_check OUTPUT_DIRECTORY cases -- examples/orbit.toml --variant fast --policy full \
  --set constellation.planes=4 --set constellation.satellites_per_plane=6 --set constellation.altitude_km=3000 \
  --set links.max_range_km=12000 --set data.tiles_per_satellite=1000 --set training.aggregator=orbit \
  --set training.target_accuracy=0.81
```

Instead of `cases`, you can name some of them, separated by commas. `pairs` runs the [jobs that cover every two features](../promise-audit.md).
`modes` runs [ten quick jobs](../promise-audit.md#the-modes) with captures, FedBuff, ground training and a fixed duration, on one host and on three. `all` is these three groups.
Every run fails if it ends with a [restorable tile missing](../promise-audit.md#tiles-that-are-missing-at-the-end), or with a loss that its summary omits.

| Cases | Faults |
|---|---|
| `resume`, `resume_often`, `freezes`, `overload`, `hosts_none`, `hosts_resume` | The whole job is killed and resumed, frozen, confined to one busy core, or split over three hosts. The result must equal that of `none`. |
| `auxiliaries` | Model workers and other auxiliary processes are killed or stopped. The result must equal that of `none`. |
| `unnoticed_damage` | Received tiles are corrupted until the job ends. `resume` must return every missing tile that has a copy. |
| `read_outages`, `read_sectors`, `journals` | All reads of a store fail for two commits, one sector fails for good, or a journal is truncated. Only the tiles in a bad sector may stay missing. The read errors are injected at `os.preadv`. |
| `handoffs` | The source or the target of a transfer is emptied, or one of its tiles is corrupted, while the other end is killed. |
| `signals`, `hangs`, `disks`, `mixed` | The coordinator, or a satellite that is sending or receiving, fails. |
| `orbit_kills`, `orbit_stops`, `orbit_ROLE_disks` | The leading satellite, its standbys, all three, or a relay of parcels fails. `ROLE` is `leader`, `standbys`, `replicas` or `relay`. |
| `hosts`, `hosts_erased`, `hosts_orbit` | One of three hosts is killed, frozen or emptied. |

Add scheduled faults to the options to combine them with the real ones. For example, a `partition` with the target
`leader` forks the chain. Do not schedule disk faults, because the audit cannot know which tiles they destroy.

On separate machines, run `benchmarks/fault_observer.py --payloads` on each host while you cut the power or the network.
Afterwards, run `python -m benchmarks.fault_check.host_audit HOST_DIRECTORY OBSERVED_FILE` there. A finding that ends in "is recorded"
means that an event is absent from the history, which a power loss can cause.

## The timeline of a run

This takes the arguments of `orbital-rebalancer`. After the command, it prints the time of each step and request, the phases of an
epoch, what the satellites waited for, and the critical path. Use an idle machine. The tables on epochs assume one host and no faults.

```text
python benchmarks/timeline run examples/orbit.toml --set data.source=EUROSAT_ZIP --output NEW_DIRECTORY --check
```

`TRACED_FUNCTIONS` adds further functions, separated by spaces, such as `storage.tile_store:TileStore.save_account`.

## Generated scenarios

This runs small random jobs on real processes, across the scenario's keys. Those with an odd seed have random faults. It exits 1 on a
traceback, a violation or a hang, and keeps the directories of those seeds.

```text
python benchmarks/generated_scenarios.py OUTPUT_DIRECTORY 0 1000 8    # first seed, end seed, parallel jobs
```

## Refitting the predictor

`benchmarks/predictor/trials.jsonl` holds the accuracy curves behind the present constants. After changing a recipe, delete
the lines of its trials. This command trains those that `collect.py` lists and the file lacks, prints the held-out errors, and
replaces `prediction/defaults.json`. Without new trials it takes a few minutes, and with all of them about three core-hours.

```text
python -m benchmarks.predictor DATA_DIRECTORY WORK_DIRECTORY --write
```

The trials with seeds below 300,000 are of whole models and the baseline algorithms. To repeat those, add a family with these algorithms to `collect.py`.

## Runs that a satellite leads

The log holds the entries of every fork. The checker verifies P2 on the *committed chain*, which is
what the ground has appended. It verifies ownership, contributions, steps, energy, links and charges
on every fork, including the abandoned ones. All forks share each battery, link and processor.

A node may use only what has reached it. The checker follows the parcels of each bundle from its
origin. A bundle counts only for the entries, sum or model of the chain that its receiver found in it, and
only if its first parcel left after they existed.

## Steps and broadcasts

The checker runs no algorithm, so it judges all of them by the same evidence, including your own.

- The server's state counts its steps and adds up the checksums of the sums that it has applied.
  Each round must add one step and its own checksum to the state that the previous round left. A new
  leader may instead start from the version of that round.
- A broadcast names the hash of the parameters from which it was built, and each trainer records the
  hash of the bytes that it received. The leader decodes each broadcast and checkpoint, and records
  the error. Float32 permits no error, a grid permits half a step, and a broadcast of fewer than 6
  bits permits a root-mean-square error of 2^(2.25 - bits) times that of the weights, but at most 0.8.

## Lost evidence

The history is not synced event by event, so a host that loses power can lose the end of its file.
A file without `HostStopped` is complete up to its last `EpochStarted`. The epochs from there to the first
one of the host's next file are a *gap*, in which an absent event of that host counts as unverified. So do the stores
of a host whose inventory never reached host 0. If the job went on between two files of host 0, or another host saw a start
of host 0 between them, those epochs are a gap too, because a restored backup lacks whole files. Outside these gaps, an absent event is a violation.
A fault that only a host without an inventory recorded is unverified if the log lacks it, because that history may have arrived after the last entry.
Recorded events are checked in either case, up to a file's first hole of NUL bytes. After a lost file, a deletion that only an older disk would explain is unverified.

Tiles that are lost across a gap count as an unverified `tile-lost` if the store finds damage or the
scenario injects faults, and as a violation otherwise. A sync that the store claims but the disk omits
looks like a damaged disk, so **to test power loss, use a scenario without `[faults]` and require that no tile was restored.**

## Limits of the checker

- The checker trusts `world.msgpack` and `contacts-v2.bin`. It does not propagate orbits.
- It does not repeat local SGD or evaluate models. It proves that each update is the sum of the
  recorded contributions, not that each contribution is the right gradient.
- Only the newest sum is stored. For earlier rounds it relies on the checksum that the leader logged.
- It repeats only the newest server step, and only for unquantized FedAvg, FedAvgM and FedProx. For
  other algorithms it proves which sum a step applied to which state, but not the step's arithmetic.
- It takes the operation counts of the server's step from the plan, and a codec's error from the
  leader's event. An algorithm that understates its server's operations passes.
- It takes the whole model's shape and operations from the plan, and recounts a stage from them. It only bounds
  the operations of a crop and of the kernels.
- For a tile that has never moved, it verifies the reference, but not the images in `inputs/`
  from which the pixels follow. A satellite verifies those whenever it reads the tile.
- It takes the factors and times of slow links, slow processors and low income from the recorded faults. It does not
  verify that a satellite's radio was off for a planned reception during a shutdown.
- It takes the start of each routing solve from the plan.
- It does not check the summary's forecasts, wall-clock times, `paused_satellite_s`, `max_plan_age_s`, `energy_after_target_wh` or
  `moved_after_first_round_tile_count`. Of the parts of the mission time, the energy and the lost tiles, it verifies only that they add up.
  `test_accuracy` is compared only with `test_recalls`.
- After an unscheduled fault, a second term or a gap, a charge may have no debit. `energy_wh` may then be above, and
  `min_reserve_margin_wh` below, what the debits give. Otherwise they must agree with the debits.
- It does not compare the refusals of an `inventories` entry with the history one by one.
- It does not verify which damage to a store counts as an unscheduled fault. After a loss of tiles, `missed_update_count` has a range.
- Histories before format 7 do not name a bundle's chain. There, any bundle counts that has a sufficient
  tensor size, left late enough and arrived in time.
- Outside a gap, a store's own evidence excuses lost tiles: a shorter journal, or a bad tile.
  `restored_tile_count` in the summary shows such a loss.
- It finds charges that are too low, not ones that are too high.
- Tolerances are 1e-6 s, 1e-6 W and 1e-6 Wh.
- The history is not signed. Removing an event that no promise rests on, such as `Deleted`, goes
  unnoticed, and so does a consistent forgery of log and history.
- `traffic-across-fault` does not cover uplinks, because their receiver drops them. It also omits a satellite
  that finishes an attempt after the next one began, and an amended epoch that a new term repeats.
