# One function decides every start

## Problem
Of 528 recorded bugs, 86 came from starting, resuming, finishing and copying runs. They had one cause: a fact was
stored in several places, and a guard reconciled each pair.

| Fact | Where it was |
|---|---|
| The stopping limits | `scenario.toml`, `run.json`, the etcd keys `approval` and `limits`, and `Finish.limits` |
| Which run a directory belongs to | The job id (equal for repetitions), the run name (reusable), the first leader's id, and which files exist |
| How far a directory had come | The history, `append-position`, a copy of the log that was deleted at each start, and the journals |

`launch_host` had 140 lines that tested its mode 14 times. No simulator seed reached it, and each case needed a test on
real processes. Three bugs were still open: an empty launch published another job's result, a replaced host 0 could not
finish, and `resume --set` after the target made the other hosts exit 3.

## Design
`decide_start(position, log_state, command)` returns one step. The host executes it, reads both states again, and
repeats. So no step has to predict what another host does meanwhile, and a kill between two steps is just another start.

- **Identity.** The Genesis has a random `run_id`, which keys etcd. The name is a pointer.
- **Limits.** The Genesis and `Limits` entries are the only store. Each `Limits` entry is the first of its term, so
  reading the limits costs one entry per term instead of a replay.
- **Position.** A directory records the length and hash of the last entry that it has seen. At length 0 it is
  provisional: it follows the name, and may discard its tiles.
- **Mirror.** Host 0 keeps `commit-log.sqlite` as a prefix of the log at all times.
- **Deleted logs** leave their length, hash, outcome and limits.

## Choices

### Who creates a run
| Option | Result |
|---|---|
| Only host 0 | A host that points to the wrong etcd would wait for the name and never reach its peers. The message "different etcd clusters" would be lost. |
| Any empty host, by compare-and-swap (chosen) | A replacement on a new etcd creates a stray run and provisions tiles for it. That is harmless: its `run_id` is in the connection token, and it discards the tiles when it adopts the real run. The `provisioned` keys and their race are gone. |

Only host 0 reuses the name of a deleted log. Another empty host cannot tell a new job from a pending extension.

### How an empty host learns that it is a replacement
The first idea was to take the `run_id` from a peer's launcher. But a host that waits for a reopening, or runs `--finish`,
has no launcher, and those are the cases in which an empty host 0 needs a witness. Files that the old hosts left in etcd
prove nothing, because they are also there in the faulty case. So the empty host writes a request with a random id to etcd,
and any command of a host that has the run answers it. If all hosts have open requests, all are denied at once.

### Who may change the limits
Appending needs a term, which deposes a running leader. If any command could append, one mistyped `launch` would extend a running job.
So on an open log of several hosts only `resume --set` appends, and only while no leader does. The earlier approval by host 0
is unnecessary: the log has every charge, and the hosts publish their gauges.

The limits are also part of the connection token. The alternative was to compare them at the start of each epoch. A host with old
limits would then have counted as present, and have failed during the epoch, which changes the result.

Reopening is two entries, `Continuation` and then `Limits`. In that order, a kill between them leaves an open job under the
old limits, which simply finishes again. The undoing of a refused extension is gone, because hosts no longer refuse each other's limits.

### How current the mirror is
The plan was that host 0 mirrors each entry before its satellites act, and that readers never use etcd. That holds while the
leader is on host 0. For a leader elsewhere, I rejected three ways to enforce it, without building them:

| Option | Why not |
|---|---|
| Host 0 delays each epoch until its mirror is current | A host 0 that reaches the leader but not etcd would stall a job that runs today. |
| The leader sends each entry to host 0 | Bundles and fetched histories do not wait for an epoch, so the evidence can still be ahead. |
| The checker ignores events beyond the mirror | It would weaken the test for a log that has lost entries. |

So the log monitor follows within 0.5 s, and `check` needs etcd only if host 0 was killed under a remote leader.

A restored host 0 does not extend its mirror of an open log until it has met another host. Its history ends with a clean stop,
and only another host's history shows the start that it has lost. With the later epochs and without that evidence, `check` would
report violations. This replaces the search for the prefix that the history covers.

### Copies of a directory of one host
Positions alone would do: whoever is behind forks. But two copies of one stopped run are both current, and would share a log if they
are resumed at the same time. So the recorded path stays. The only host writes its position before each append, which tells an
entry that it appended just before a kill from the next entry of another copy.

## What the table test found
`tests/protocol/start/test_decision.py` has a named row for each case, and checks the invariants over a product of positions, logs and
commands. It runs in about two seconds. The product found two errors that no row had:

- A directory with entries would have provisioned tiles again for a log that etcd had rolled back to before its Genesis. The reader
  happened to hide that state, but the rule belonged in the function.
- Host 0 restored a deleted log from a mirror that matched the record, although its position had seen a later entry.

## What I got wrong
- I assumed that the hash of the last entry identifies a log. A fact has no `previous_hash`, so an `Inventories` entry can recur
  byte for byte. The simulator restored an older backup over a longer record. Heads are now compared by length and hash.
- An empty host stored its files first, and its request with its next query. If it was killed between them, no host could answer it.
- The command imported `storage/commit_log.py`, which now loads NumPy, before it had limited BLAS to one thread. A job with
  450,000 parameters then took 67 s of user time instead of 11 s. A test for that import existed, but I had not run it.

## Costs and limits
- A start makes more short queries to etcd, each in a child process, because every step reads the state again.
- An extension takes two terms instead of one, which `term_count` shows.
- An empty host 0 of a finished job needs a `resume` on another host.
- A backup of all directories together with the log is a consistent earlier run, and cannot be detected.
