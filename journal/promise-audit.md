# The audit of the promises, with every pair of features

## The problem
The [fault check](fault-check.md) ran one job, which used none of the features added since 0.4.0. Its audit could not have judged
them: it knew no captured tile, no tile on the ground, no buffered update and no true income. It also recorded only the log, and
nothing that a user's commands returned. The author of this audit wrote none of the product's code, except the two fixes below.

## The promises
They come from the brief and from the manual's pages on the promises, failures, `resume`, several hosts and each feature. The last
column names the comparison in the output of `benchmarks/fault_check`. Of the product, the audit imports only the record types.

| Promise | Compared with | Code |
|---|---|---|
| Every tile has exactly one owner, which changes only by a handoff. | An array of owners for each entry of each fork | `P1 handoff`, `P1 return`, `P1 tile counts` |
| The receiver has stored a tile before its handoff. | The bytes of all stores and of the ground's files, after every kill | `P1 owner holds its tiles`, `P1 provisional owner holds` |
| No tile is lost. A disk fault loses only what it destroys, and a damaged index loses nothing. | The driver's own list of what it destroyed | `P1 only destroyed tiles are …`, `P1 no last copy is deleted`, `P1 journal indexes owned tiles` |
| A tile that was stored as a reference arrives with its pixels. | The digest of the first copy that the audit saw | `P1 pixels` |
| A captured tile has no owner before its time, and then belongs to its satellite. | The cameras' schedule | `P1 capture` |
| A loss never goes unnoticed, and `resume` returns the recoverable tiles. | The stores, the summary and the exit status | `P1 verdict`, `P1 resume returns tiles`, `exit status` |
| No tile is missing at the end that the job could have restored. | The contact plan, the horizon and the budget, [as below](#tiles-that-are-missing-at-the-end) | `P1 restorable tiles are restored` |
| The summary states the losses of every owner, and no stored capture counts as skipped or missed. | Each owner's files, the reports, and `cameras/` | `P1 loss is stated`, `P1 stored capture is stated` |
| Each training row of a manifest or source function is one tile. | The rows that the driver wrote | `one tile per row` |
| Versions are durable, only increase, and never roll back. | The entries that a client read while the job ran, and the files' hashes after every kill | `P2 confirmed entries are final`, `P2 versions`, `P2 file is intact`, `P2 extends the head` |
| A model is on most hosts before its commit. | The hosts' directories after every kill | `P2 file is on most hosts` |
| A log that is older than the run is refused. | `resume` on an earlier copy | `P2 old log is refused` |
| `events` gives each version once, and `status` never goes back. | Every response during the faults | `P2 one event per version`, `P2 event is final`, `P2 status …` |
| The result is the last version, or the best of a fixed duration. Three versions in a row reach a target. | The log's accuracies, and `predict` on the test images | `P2 final model`, `target`, `horizon`, `test accuracy is that of predict` |
| Every stage exports the model's shapes. | The files of all versions | `stages have the model's shapes` |
| A round counts a tile at most once, from its owner, on the ground too. | Each update's recorded tiles and checksum | `P3 once`, `P3 trained by the owner`, `P3 sum` |
| An update enters one step, also after a repair or in FedBuff, with its true staleness. | The same, and the steps of leaders and standbys | `P3 update is applied once`, `P3 staleness`, `P3 step input`, `P2 replicas agree` |
| No satellite spends its reserve, even with a low income. No crash refunds energy. | One integral of the recorded actions and the true income | `P4 reserve`, `P4 charged`, `P4 gauge is intact`, `P4 free repeats` |
| The stated energy covers everything, and stays within the budget. | The sum of the recorded actions | `energy is stated`, `energy budget` |
| Every message fits into a contact, and a stopped node sends none. | The contact plan and the faults | `links …` |
| A kill and `resume`, a freeze, overload, the engine and the number of hosts change no result. Nor do deleted or edited inputs, or damaged snapshots. | Every key of the summary, except wall-clock times and counts of restarts | `same result` |
| The log has the run id and the limits. | Each host's `run.json`, and `scenario.toml` after `resume --set` | `run id`, `limits` |
| `check` and `report` work without `inputs/`, and `check` on a killed run. | Their exit statuses | `client … succeeds` |
| `sweep --forecast` runs no job, and gives the run's forecast. | The summary | `sweep forecasts the run` |
| A job does not hang, and no process outlives its command. | A commit within 240 s, and the process table after a launcher's kill | `progress` |

It does not cover power losses, partitions between real hosts, full disks, damaged etcd members or scheduled disk faults. The simulators and
the end-to-end tests do. Nor does it judge the planner's choices and its time, which the benchmarks measure.

## The jobs
Twelve factors have 93,312 allowed combinations. A greedy covering array has every allowed pair of values in 21 or 22 jobs of 18 satellites.

| Factor | Values |
|---|---|
| Mode | Led from the ground; led from orbit; FedBuff; trained on the ground |
| Scheduled faults | None; failure shares, which cause repairs; slow links and processors, low income and bit flips; partitions and crashes of the leader, which cause forks and rescues |
| Deployment | Processes; in-process; three hosts with etcd |
| Source | Synthetic references; a manifest; a function |
| Model | Whole; growing kernels; pretrained and preinstalled |
| Limits | Fixed; a budget or a horizon that ends the job, and which `resume --set` then raises |
| Policy | `planned`; `full`; a user's policy that keeps tiles moving |
| Five switches | Fixed duration; capture; archive; sparse plans; compaction |

A short run first measures each job's duration, energy and accuracy, from which its limits and fault times follow. The job then runs three times.

1. The reference is in-process, and has no real fault.
2. The second run's inputs are deleted or overwritten, and it is killed and resumed four times, twice with damaged snapshots. It must give the reference's summary.
3. The third has kills and stops of satellites and coordinators, and empty, old and corrupt disks, both live and while stopped. On three hosts,
   one is also frozen, restarted without a directory, replaced by an empty one, and given a damaged archive and input. If the ground trains and has an archive, its tile files are damaged too.

Sparse plans and compaction need 2,000 satellites and 256 epochs, so these jobs lower both thresholds. Two further jobs cross the real ones.

**The audit can fail.** After each reference run, it is given up to 17 tampered copies of the record, such as a repeated handoff, a tile that is trained twice,
an uncharged hop, a repeated event and a corrupt segment. Each must give its violation.

## Tiles that are missing at the end
The audit used to accept any missing tile that the summary counted. It compared only the total, and no fault touched the ground's files. `losses.py` now applies
these rules to every case, pair and mode. Their author did not write the [restorations](tile-restoration.md), except for the one fix in the findings.

**A tile that the archive or a disk has must not be missing, if the job could have restored it.** It could, if all of this holds:

| Condition | Derived from |
|---|---|
| The loss was known or noticeable. | The first commit that reports it, or the time at which the driver deleted its file. A flipped byte counts only from its report. |
| A route to the owner, and without an archive to the copy, then existed for a quarter of the horizon, but at most 600 s. | The contacts, relays included, sampled at 400 times up to the horizon. The times of scheduled faults and of stopped hosts do not count. |
| After that, the route could carry all missing tiles three times. | Its narrowest link, and `data.tile_bytes` |
| The budget that was left at the loss covers their energy 20 times. | The commits' energy, and an uplink with one relay |

The ground's own tiles need no link, so they have no condition. A job that a budget, a divergence or `--finish` ended has only the time up to that end.
The margins make the rule miss a restoration that was barely possible. It does not consider the batteries or a full store, which do not bind in these jobs.

**Whatever is still missing with a copy, `resume` must bring back.** The driver doubles the horizon if needed, lifts the budget, and audits the continued run again.

**The summary must state each loss.** Each owner's count, also the ground's, covers its absent tiles, and `lost_tile_count` covers those and the logged losses.
A capture that the audit saw in a store or in `cameras/` has an owner once its satellite's reports have passed it. Until then, it counts as unreported.

### The modes
The group `modes` has ten jobs of 18 satellites, with fixed limits and a fixed order of faults. Captures, FedBuff, ground training and a fixed duration under a lease each
run on one host and on three. Captures and ground training also run without an archive, so that the summary has losses to state.

| Jobs | Faults |
|---|---|
| All | The job is killed and two stores are emptied. A live store is deleted, and a satellite is killed. |
| On one host; on three | The coordinator is killed. A host is killed, and returns without its stores. |
| All but ground training without an archive | A live store is corrupted. |
| Ground training | Of the ground's tile files, one is deleted and one corrupted on every host, both while stopped and live. Without an archive, this happens once, and `resume --finish` follows. |
| FedBuff, and the fixed duration | Two more stores are emptied after 90% of the horizon, so that `resume` may have to restore them. |

A job fails if it ends before its faults, or if they cost no tile. Without an archive, the driver destroys only ground files whose tiles no satellite still has.
If one has, `resume` does not return them and the audit fails. That is part of the known issue that such a job cannot train on.

### Both rules can fail
Five modes ran on the source of commit 1a5ca77b, which precedes the fixes. Its gauges have no CRC, so `P4 gauge is intact` failed as well.

| Mode | Violation on that source |
|---|---|
| `mode-duration` | `P1 restorable tiles are restored`: a satellite lacked 382 tiles from 17 s to 600 s. `P1 resume returns tiles`: none of 896 came back. |
| `mode-ground-no-archive` | `P1 loss is stated`: the summary omitted the ground's 28 tiles. |
| `mode-captures-no-archive` | `P1 stored capture is stated`: a satellite's reports omitted 2 stored captures. |
| `mode-ground` | `result`: `resume` exited 2 although the archive had the ground's tiles. |
| `mode-fedbuff` | None in this run |

`tests/benchmark_tools/test_fault_check_losses.py` gives each rule a record on both sides of its conditions.

## Findings
| Features | Symptom | Outcome |
|---|---|---|
| Ground training and `slow_link` | The ground knew a rate 3 s before the link slowed down, and `check` failed. | [Fixed](bugs/station-measures-later-hops.md) |
| A long transfer and two kills | `resume` discarded the battery gauges, and gave another model. `check` passed, and so did every run with one kill. | [Fixed](bugs/second-resume-drains-batteries.md) |
| Several hosts and a damaged input | A host that needed 13 s to restore it was left out, so the result changed. The manual promised the same result without that condition. | The manual now states it. |
| FedBuff, and a loss in the last minute | The tiles stayed missing, although their owner was within reach. | [Fixed](bugs/fedbuff-late-loss-not-restored.md) |
| A restoration that ends at the horizon | The message advised a plain `resume`, which ends at once. | It now advises a later horizon. |
| Failure shares whose bursts are shorter than the restoration's epochs | Most satellites miss every poll, and tiles stay missing until the horizon. | The run says so, and exits 4. The default bursts are longer. |

### False alarms
| Alarm | Why the audit was wrong |
|---|---|
| The log's battery levels exceeded the true ones under `low_income`. | The leader does not know the income. The audit now compares the satellite's own account. |
| `min_reserve_margin_wh` was 6e-7 Wh lower after a kill. | It is documented as a lower bound if a satellite was silent. Only that direction is now accepted. |
| Recoverable tiles had no copy. | Their owner had stored them, but the restoration's handoff was still open. |
| A replaced host's step was not recorded. | The driver had deleted that history. It now keeps a copy. |
| `check` failed a stopped job. | The driver had corrupted a tile that no satellite had read yet. |
| A replacement host waited without a commit. | The job had ended meanwhile. The driver now resumes the other hosts, as the manual says. |
| Tiles of a capture job had no owner. | Format 9 makes the tiles on board at the start initial tiles, which the audit's reader did not know. |
| `sweep --forecast` differed from the run's forecast by 0.2%. | A seed of a sweep also varies the start time. With `--fixed-start`, they are equal. |

## Results
The machine ran four to five processes a core throughout. `src/` is final from 65738887 on. Commit d5d31ef8 lacks its last changes to
three files of the planner, and a11e9c7b also lacks five small commits before those.

| Runs | Commit | Result |
|---|---|---|
| The 26 earlier cases and 4 new ones, with 24 satellites on EuroSAT | d5d31ef8; 10 of them on 5a6c7375 | All pass the audit, and `check` finds no violation. Twelve are `incomplete`. |
| 22 pairwise jobs of seed 2, three runs each | a11e9c7b for jobs 0 to 13, d5d31ef8 for the others | No run broke P1 to P4. They met about 320 faults, and all 387 tampered records were found. Four runs raised other alarms, as listed below. |
| 600 satellites as processes, `fast` with `full` and seed 242, case `orbit_mixed` | fdadcdc4 | No violation, as described below |
| 2,800 satellites in-process with 2% failing contacts, case `stopped_disks` | e49eb445 | No violation. 54,901 tiles moved. |
| 603 epochs, case `snapshots` | The same | Four kills, two of them with damaged snapshots, gave the summary of the uninterrupted run. |

| Alarm of the pairwise jobs | Cause | Repetition on the final code |
|---|---|---|
| Job 5 did not continue after its extension. | A launcher's port was in use, and it exited 2 with that message. The holder is unknown. Other tests were choosing ports in that range. | Passed |
| Job 5 had no result. | The driver started a second launcher for a host that was waiting. | Passed |
| Job 14 had another forecast in a sweep. | The start time, as above | Equal |
| Job 14 polled for 60 s after its target, unlike its reference. | Host 0 had recorded another as unreachable in the last line before its own kill, since the driver kills the hosts one after another. The summary counted that fault. The model, time and energy to the target were equal. | The same alarm |

The last alarm can recur in any job on three hosts. The comparison stays strict, and its output lists the keys that differ.

### 600 satellites while tiles move
Sixteen real faults struck the job: twice each, a sender's kill, the leader's kill, an empty disk, an old disk, a stopped relay, corrupt disks of the leader
and its standbys, the coordinator's kill, and a kill of the whole job. It moved 307,862 of 600,000 tiles, and reached 0.90 after 201 s and 65 rounds,
with a takeover and two rescues. It has no archive, so 1,957 destroyed tiles stayed missing, and the summary names them.

The audit followed the job up to its `finish` entry without a violation. The driver's timeout of 240 s then ended the starved launcher while it wrote the results.
`resume --finish` wrote them and changed no entry, and the final audit ran on that directory. It took the destroyed tiles from the logged losses, which the live audit had already
compared with the driver's list. It compared 282,553 handoffs, 52,709 updates, 999,510 messages, 600 batteries and 74 responses of the client. `check` found no violation either.

```text
python -m benchmarks.fault_check OUTPUT orbit_mixed -- examples/orbit.toml --variant fast --policy full --seed 242 \
  --set data.source=EuroSAT_RGB.zip --set data.tiles_per_satellite=1000 --set training.aggregator=orbit --set training.target_accuracy=0.90
```

This record has 1,000 tiles a satellite instead of 20,000. It predates the last commits, one of which changes how a long parcel is admitted (3e12bb68).

### With the rules for missing tiles
The runs shared four cores with each other, where the ten modes took 12 minutes. The other cases and pairs were not repeated with these rules.

| Runs | Source | Result |
|---|---|---|
| All ten modes | d8e1871f, and again 065eed21 | No violation. They lost 87 to 1,407 tiles each, and only the two jobs without an archive ended with missing ones. |
| `unnoticed_damage`, `stopped_disks`, `handoffs`, `finish` and `disks`, whose job has no archive | bc26481d | No violation |
| Pair 0 of seed 0 | d8e1871f | No violation in its three runs |
| Pairs 3 and 6 | bc26481d | The same |
| All ten modes, after the group commits and the bundles' copies | e44cfe67 | Nine had no violation. [The tenth](bugs/returned-ground-tiles-not-counted.md) showed an open bug. |
| The first 20 cases to finish | e44cfe67 | No violation. The others were not run, or were stopped for lack of time. |
