# Simulating starts

## Problem
A quarter of all recorded bugs came from starting, resuming, finishing and copying runs. `decide_start` made the decisions a
pure function with a table test. But the table checks one decision at a time, and not the steps that execute it, nor what other hosts
do meanwhile. The tests on real processes cover one hand-written sequence each, in about a minute on two cores.

## Design
| Option | Result |
|---|---|
| Model the executor around the real `decide_start` | Not built. It would have copied the executor, and four of the seven bugs below were outside `decide_start`. |
| Real directories and SQLite in a temporary directory | Not built. A seed takes about 45 decisions, and each parses `scenario.toml` and opens SQLite. A crash between two writes would still have needed a hook in each. |
| The production commands, with their I/O replaced (chosen) | `resume_run`, `launch_host`, `HostStart`, `StartReader`, `StoppedLog`, the mirror, the log monitor, the registry and `EtcdLog` run unchanged. The simulator had to move above `runs` in the import layers. |

- **Threads, not generators.** The commands block, so each is a thread, and one runs at a time. A switch measured 35 µs and a thread
  188 µs. Every request to etcd and every file write is a point at which a process can be switched, paused or killed.
- **etcd is replaced below `EtcdLog`**, at its three kinds of request. So the real transactions of an append, a deletion and a restoration are interleaved.
- **Substitution by identity.** A table names each I/O function as an object, so a rename fails the type check. An in-memory path has
  no `__fspath__`, so new I/O fails loudly. The alternative, an interface passed through the whole path, would have added about 40 methods that only the simulator varies.
- **Recorded entries.** Thirteen real epochs took 0.9 s, so 99 of 100 seeds link the entries of one recorded job into a new chain.
  `verify_log` and `validate_limits` still replay them.
- **Idle polls are skipped** until etcd changes, with an interval that grows to 16 s.

## What it found
All were in code that passed the table test and the tests on real processes.

| Bug | Consequence | Found in |
|---|---|---|
| Heads were compared by hash alone. An `Inventories` entry is no link of the chain, so a job that moves no tile ends with the same payload before and after an extension. | An outdated backup of host 0 restored its shorter log over the record: a rollback. Confirmed on real processes. The existing test had missed it, because its job moves tiles. | 2 of 500 seeds |
| A finished backup of host 0 kept its summary when it ran `--finish` or `--set` on the reopened job. | After `--finish`, it returned the old summary as the result. Confirmed on real processes. | 2 of 1,200 |
| A moved host 0 of several returned its summary without looking at the log. | A backup of it exited 0 with an old result. | 1 of 2,450 |
| A replacement that started before host 0 had restored a lost log created a stray run, and exited 2 when it met the others. | With two hosts, the job stalled. The log monitor now follows the name. | at least 2 of 1,200 |
| Adopting a run stored the log's or the command's limits. | A refused command changed the stored settings. | 1 of 500 |
| A host that had missed the end published before it refused a lower horizon. | A refused command wrote a summary. | 2 of 500 |
| Removing a refused empty host's files needed etcd. | During an outage, the directory stayed bound to an earlier job. | 1 of 1,200 |

My first fix of the adoption made a new run inherit the limits of a deleted log. The next 1,200 seeds found that too.
My first fix of the stale summary also removed that of another host whose `--set` was then refused. Only one of the first 5,638 seeds found it.

## Where the oracle was wrong
- It accepted only a host that had executed a plan as a witness. An enrolled host is one too.
- It took the documented exit 2 about a missing model for a refusal. That error comes while the results are being written.
- It blamed a command that was valid until another one raised the horizon.
- It expected status 0 from the other hosts after etcd had lost the log of a complete job. Only host 0 knows that nothing is left to do, and the manual says that they time out.
- It required a refused command to keep tiles that no plan had touched. They may belong to a run that never began.
- It required an outdated backup of host 0 to keep its summary when `--set` was refused. The backup must catch up before it can validate
  the limits, and that summary is wrong by then. The manual now says so. A current summary must still stay.
- Its user resumed a directory of another launch that had never begun, with other limits, and expected no exit 2. It now empties that directory.
- It required an empty directory after a refusal even if two jobs of one host were launched under one name at the same moment, which the manual
  forbids. The loser is refused and appends nothing, but keeps its `scenario.toml`. That case is now exempt, and the product is unchanged.

## Uniform actions were too weak
With the first weights, the seeded bug of the hash comparison survived 181 seeds, and still 188 when only backups, restorations and
`--set` were drawn. It needs a finished job, a backup, a valid extension, its end and a restoration, in that order. One compound action
now does that, and the second seed finds the bug. Adding it also revealed the stale summary.

## Result
Of the seeds 8,000,000 to 8,009,999, 9,998 passed in 583 s on two cores of a busy machine. The other two are the last two cases of a
wrong oracle above. They pass since those corrections, which change no seed that had passed. Of the first 7,000 seeds, 6,530 finished and
were extended, and 470 had lost their log in a way that the manual calls final.

## Limits
The launcher, the histories and the model files are models. Gauges, stored inputs, earlier formats and other machines are absent.
A file write is atomic and durable, so no seed tests a missing sync.

## Logs of equal length

Length and hash still did not separate two finished logs that had diverged, if both had the same length and equal
inventories. No seed reached that. An `Inventories` entry now holds the hash of the entry before it, so it
depends on the whole chain. Comparing hashes alone is then no bug, and the seeded bug compares only the outcomes.

## A reopening in two entries

A second run of the 10,000 seeds, on later code, failed seed 8008031. A reopening was two appends, a `Continuation` and then `Limits`.
Another host logged a later horizon between them, so host 0 was refused after it had appended. No result was wrong. The
`Continuation` now holds the limits, so a command takes effect with one append or not at all. Retrying the second append would
not have sufficed: the other host's horizon was higher, and a horizon cannot be lowered.

## Two equal reopenings

The next run failed seed 8003909. The user extended a job, restored host 0 from a backup, deleted the log's record, and repeated the
same extension. Both histories then had the same `Continuation`, so a host whose position was that entry appeared to agree with the new
log. Only its history file showed a later entry, and that evidence is a mere count, which the new log soon exceeds. Teaching the simulated
user to read the history would have passed the seed, and left that hole. A `Continuation` now has the random id of its author.
All 10,000 seeds then passed.
