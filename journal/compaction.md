# Compaction of the log, etcd and the journals

In a long job, the memory of the coordinator and the leader, the log in etcd, the satellites' journals and the time of `resume`
all grew with the rounds. [The rules](rules/hosts.md#snapshots) describe what bounds them now.

## Snapshots

| Option | Verdict |
|---|---|
| A snapshot as an entry of the log, or as metadata in etcd | Rejected. It would be a second authority, with a schema that `check` must verify, and a large one: 188 MB before compression at 15,000 satellites. |
| The live leader writes its own state | Rejected. It stalls a round, and a standby on another host gets nothing. |
| A key of the scenario for the interval | Rejected. No result depends on it. |
| Each host folds the log in a separate process, and keeps the result as a cache | Chosen. A wrong or missing snapshot costs only a replay. |

The snapshots are pickles of the replaying objects, keyed by the package's code and the stopping limits. So new state in those objects
needs no code here. The price is that a start no longer verifies the hash chain before the snapshot. `check` still does, and so do SQLite's checksums.

| Engine | Rounds | CPU time of `resume` up to its third round (s) | Without snapshots (s) |
|---|---|---|---|
| In-process | 500 | 5.0 | 5.5 |
| In-process | 5,000 | 4.8 | 19.0 |
| Processes | 5,000 | 5.5 | 22.7 |

A start still reads the whole SQLite file once for its checksums, which is linear in the rounds.

## What may leave etcd

| Option | Verdict |
|---|---|
| Trim once a majority has the entries, as segments in the tensor store | Rejected. Host 0 writes the results. If it is absent until the others have exited, nobody can send it the segments. |
| Trim once every host has archived the entries | Chosen. An absent host finds all that it lacks in etcd. etcd grows while a host is down. |
| Also trim the log of a single host | Rejected. One disk would be the only copy. |

A host that has lost its archive fetches it through etcd from any running host, so no new connection or protocol was needed.
This is weaker than before in two cases: such a host needs a running peer, and the job cannot continue if every host loses its disk.

The start simulator compacts, trims and fetches, with kills and power losses at each step, and catches two seeded bugs of the trimming.
Seeds 8000001 to 8003299 made 1,925 trimmings and 2,574 fetches. Two seeds failed, for reasons that are older and now fixed: the oracle took the
restoration of a log with one entry for an append, and a refused empty host 0 kept its `scenario.toml`.

Histories are not compacted. They are the evidence for `check`, and no start reads them whole.

## Memory

The job is that of [Benchmarks](../docs/benchmarks.md#long-jobs). The figures are the PSS without files in MiB, after 500 and 5,000 rounds, from one run each.

| Code | All processes | Coordinator | Leader | Launcher | A satellite without a role |
|---|---|---|---|---|---|
| e44cc8d, seed 0 | 405, 500 | 34.1, 54.0 | 20.2, 31.1 | 11.3, 13.5 | 13.9, 14.8 |
| 5b47169, seed 200 | 416, 469 | 33.2, 37.5 | 20.9, 22.9 | 12.7, 17.0 | 14.3, 14.7 |

The changes were not measured one at a time:

- The intervals between checkpoints and heartbeats were shares of the job so far. A leader and its replicas hold all entries since the last one,
  so their memory was linear in the rounds. The intervals now end at 20 rounds and 64 epochs. That changes the results of jobs of over 640 epochs.
- Maps with an item per entry, such as digests and base hashes, are now packed arrays. They still grow, by tens of bytes per entry.
- The size of a snapshot showed what the coordinator kept for no reader: 2.4 MB of closed link intervals and 1.2 MB of hop charges. Both are now dropped.
- A satellite rewrites its journal every 256 epochs. The satellites' directories fell from 133 MB to 18 MiB after 5,000 rounds.

Fragmentation was a wrong guess. The C heap had 7 MB for 5 MB in use, so no `malloc_trim` was added.

### What stands in the way of 1.1x

By its own anonymous RSS, no process of the job grows more than 1.06x. The PSS grows by 1.13x in all, for two reasons:

- A satellite that first becomes a standby or a relay copies about 6 MiB of the pages that it shared with the launcher, once. Three did so after round 2,000.
  Fewer processes then share each page, so the PSS of the others rises too.
- The in-process engine grows by about 2 MiB per 1,000 rounds, at a constant rate. The packed maps are a part of that. The rest is not identified, because
  `tracemalloc` made the job too slow. The launcher's step from 13.3 to 16.9 MiB between rounds 3,000 and 4,000 is also unexplained.

## Estimates

For this job, `validate` estimated 766 MiB of memory and 826 MiB of disk. The run had 469 and 237 MiB. The causes were:

| Cause | Now |
|---|---|
| 1.4 times the forecast's rounds, although the horizon ends the job | 1.1 times for such a job |
| A model file for every round | One per checkpoint, if the forecast is led from orbit |
| Journals and memory that grow without end | Journals stop after two intervals. After 1,000 rounds, a round adds 4 kB of memory. |
| A margin of 10% on top of the margins for rounds and moved tiles | Deleted |
| 10 MiB for the stored images | Their real size, on every host |

The constants come from this job, and the margin was deleted after the reference run was measured. So the table in Benchmarks is no independent test.
