# The rules for starting, stopping and replacing hosts

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.

## Starting a host

The commit log is the only authority on a run's identity and stopping limits. Each directory records its *position*: the `run_id`, and the
length and hash of the last entry that it has seen. `run`, `launch` and `resume` all repeat one loop. They read the position and the state of
the log, ask the function `decide_start` for the next step, and execute it.

| Step | Taken when |
|---|---|
| Create, adopt | The directory has seen no entry. It starts a new run, or takes the one that the run's name points to. |
| Fetch the archive | Entries have left etcd, and the directory lacks them. |
| Catch up | Host 0's mirror is behind the log, for whatever reason. |
| Fork | A directory of one host is a copy, and needs a log of its own. |
| Restore | etcd lacks the log, and the mirror has all of it. |
| Reopen, set limits | The command asks for more than the log allows so far. |
| Join | The job is open. The host runs its processes until the job ends or the limits change. |
| End, hand over | The command is `resume --finish`. |
| Publish, exit | The job has finished. |
| Wait | Another host must act first. |
| Refuse | The directory contradicts the log, or the command cannot apply. |

Running on several hosts describes what follows for each kind of failure.

## Stopping and resuming

| `outcome` | The run ends when |
|---|---|
| `reached` | Three consecutive versions meet the target on the validation split. The test accuracy can be lower. |
| `horizon` | The next epoch would end after `training.horizon_s`. |
| `plateau` | The accuracy has stopped improving, as described below. |
| `diverged` | An update is not finite and the algorithm does not recover, or the plateau is near chance level. |
| `infeasible` | No further round is possible, or `training.energy_budget_wh` is spent. |
| `stopped` | You pass `resume --finish`. |

A run has plateaued if doubling its rounds gained at most 0.005 of accuracy. The test starts after 200
rounds, or after 2,000 if the accuracy is within 0.01 of the target. It is postponed while tiles are still
moving, while new satellites are still coming into reach, or while over a fifth of a class is unavailable.
Rounds without that data are skipped, and the count restarts after more than 10 in a row or a fifth of all.
The test is also postponed while the training loss is falling and has not yet halved.

A run that had faults goes on after the target to bring lost tiles back.
It gives up at the horizon or after `cluster.restoration_timeout_s`, and exits 4 if tiles are still
missing. This does not change the reported time and energy to the target.

| To | Use `resume DIRECTORY` with |
|---|---|
| Continue, or restore the remaining tiles | No option |
| End at the last commit, with a summary | `--finish` |
| Train further | `--set` for `training.horizon_s`, `training.stop_on_plateau` or `training.energy_budget_wh` |

`resume` also works after an upgrade of this package. It uses the run's stored inputs, so your files and
modules may have been edited, moved or deleted. If you edited a result table or model, also one in `models/`, it keeps your version
as `previous-N-NAME`.

`resume` changes nothing if it refuses one of these:

| Condition | Exit status |
|---|---|
| The commit log is damaged, or older than the run's models, journals or history. `status` also tests a finished run for this. | 1 |
| The commit log belongs to another job. | 2 |
| The horizon is lower than before. | 2 |
| With `--finish`, `--set` names other limits than the unfinished run has. | 2 |
| Before the new horizon, the idle load would take a satellite below its reserve. Satellites keep that energy only for the earlier horizon plus two orbits. The message names the latest possible horizon. | 2 |
| SGP4 cannot propagate one of the satellites to the new horizon plus two orbits. | 2 |
| The energy budget is below what the meter has already charged. | 2 |

The new limits become an entry of the commit log. If `resume --set` is interrupted before that, a plain `resume` continues under the old ones.
If the run has already ended under the new stopping settings, repeating the command changes nothing.
Copy a run only while it is stopped, or with a file system snapshot: a copy that takes its files at different
times can be refused.

`status`, `check` and `report` can read a stopped or killed run, also one whose commit log is
still in etcd.

## Replace a host

An empty directory cannot tell whether it replaces a host or starts a new job under a used name. So it joins a job
that has begun only after a host that has the job's files has confirmed it. Any running `launch` or `resume` of the job does so.
If the job has stopped or finished, run `resume` on another host while the replacement waits. It waits for `cluster.stall_timeout_s`.

If all hosts are empty, they exit 2 and leave the log as it is. To start a new job, use another `--run-name`, or run
`free-etcd --delete`. The name of a job that has finished and deleted its log is free for a new one.

## Return after the end

The job may finish without an absent host. A host that was partitioned learns of the end within 10
`T` of reaching etcd.

| The returning host | Outcome |
|---|---|
| Host 0 | It writes the results. The others have left it their histories and the newest 512 MiB of `tensors/` in etcd. A host whose history does not fit says so. |
| Host 0, if it then lacks models | `check` is incomplete, or `launch` exits 2 if the resulting model is among them. A `resume` on every host fetches them. |
| Another host | It exits 0. If host 0 has yet to return, it first leaves its history in etcd. |
| Another host, with an empty directory | It waits `cluster.stall_timeout_s` for a `resume` to reopen the job, and then exits 3. |

## Resume or extend a job

Run `resume` on every host, with the same `--set` options and secret. On a host that replaces a lost one, run `launch` instead.

The stopping limits are entries of the log, and every host reads them there. A host that missed
a change needs no `--set`, and its first `launch` command stays valid. A running launcher restarts its processes when the limits change.

| The job | Who changes its limits |
|---|---|
| is stopped | The first host that runs `resume --set`. A `launch` with other limits waits `cluster.stall_timeout_s` for that, and then exits 2. |
| has finished | Host 0. The others wait `cluster.stall_timeout_s` for it to reopen the job, and then exit 3. |
| is running | Nobody. The command exits 2 once it sees a leader append. Stop all hosts first. |

Once a satellite has led, a later horizon needs the battery gauge of each satellite whose idle load exceeds its income over an orbit.
The host that changes the limits waits `cluster.stall_timeout_s` for `resume --set` on their hosts, and then exits 2.
If such a host was replaced, it must first run under the earlier horizon.

After a reopening, the leader waits 40 `T` for all hosts before it goes on with a majority. If a finished job has nothing left
to do, `resume` exits 0 on the other hosts after 20 `T`, or after `cluster.stall_timeout_s` if the log is still in etcd.

Run `resume --finish` on host 0 last, because the others leave it their histories and newest models. If it lacks the resulting model
for 20 `T`, or another host still commits, it exits 2 and the job stays open.

## Copy, move or restore a directory

| The directory | `resume` |
|---|---|
| A copied or moved directory of one host | Continues on a log of its own, and leaves the original's in etcd. |
| An older backup of one host, at the original's path | Exits 2 while etcd has later entries. Move it to continue from its own last version. |
| A copy of one of several hosts | Exits 2 while the original exists on that machine. |
| One of several hosts, at another path or under another `/etc/machine-id` | Shares the job with any original, so `--finish` ends that too. It never deletes the log from etcd: use `free-etcd --delete`. |
| A backup of host 0 that is older than the deleted log | Exits 1, because continuing would roll the model back. |

To continue finished backups of all hosts, first run `free-etcd --delete` on the name while it has no log. That ends this protection
for every finished job of the name. A backup of the directories together with their log is a consistent earlier run, so no command can detect it.
Nor can host 0 detect that its backup predates an extension under release 0.3.0, although the other hosts refuse it.

If etcd has lost the log of a finished job, or of a job on one host, `resume` restores it from host 0's directory. The other hosts wait
`cluster.stall_timeout_s` for that, and then exit 1. An unfinished job on several hosts exits 1, since host 0 may lack its last entries.

## Read a stopped job

Host 0 keeps a mirror of the log in `commit-log.sqlite`, which is all that a job on one host needs. On several hosts, the others may
have continued without host 0. `open_run` and `status` therefore also read etcd, with the secret in `$ORBITAL_REBALANCER_SECRET`.
If etcd does not answer within 3 s, they use the mirror, and `status` warns.

If host 0 has stopped cleanly, `check` and `report` cover only its mirror. If it was killed, they read etcd too. Without an answer,
they exit 2 if another host was leading, because the mirror can then lack the last half second.

## When the leader is replaced

`T` is `cluster.failure_timeout_s`, which is 1.5 s by default. Launchers pass on what they know about the leader,
so a standby needs no direct connection to it. A standby acts only while it reaches etcd and more than half of the hosts.
At the start of a job, it leaves the first term to host 0 for up to 5 `T`.

| The leader | A standby takes over |
|---|---|
| has died | at once, or after `T` if its whole host is silent |
| reaches no majority of the hosts, or a firewall blocks its port | after about 2 `T`, plus the time to detect the firewall, unless the standby's port is blocked too |
| gets no answer from etcd or from its disk | after about 2 `T`, plus one second for each 5 MB of the write |
| is on a host that is left out for being slow | `T` after that decision |

In the last three cases, the leader continues until it is replaced. The standby first tests etcd and its own
disk, so a problem that affects all hosts changes no leader.

A host that returns from a partition opens new connections. If no side had a majority, the old connections
continue instead. They recover within 2 s on Linux 6.15 and later. On older kernels, that can take as long as
the partition lasted, up to two minutes.

## The commit log

The log is the single authority on a run's identity, limits, tile ownership and model versions. An append succeeds only in the
current term and at the next index, so a deposed leader cannot commit. An entry holds up to 256 MiB.
In a long job, old entries move from etcd to archives on all hosts.

Each run has a random `run_id`, which is its key in etcd. The run's name only points to it, so a later job of the same name
never touches an earlier one. A deleted log leaves a small permanent record of its length, last hash, outcome and limits.

| Back end | Selected by | Survives |
|---|---|---|
| SQLite | default | Crashes and power loss, but not the loss of its disk |
| etcd | `cluster.etcd_endpoints` | Also the loss or rollback of one member |

A commit names its model, server state and update sum in `tensors/` by SHA-256. They are first synced on more
than half of the hosts, and a host copies missing ones from the others. If all copies of the newest model
or state are lost, the leader recomputes it from the previous state and the sum. Without those it exits 2:
restore a copy and `resume`.

From Python, `runtime.etcd_cluster.run_local_etcd(directory)` is a context manager that yields a cluster, and
`storage.etcd_log.EtcdLog(cluster.endpoints, run_name, cluster.credentials)` opens a log; do so after forking.
Call `acquire_term(log.get_leadership().term, leader_id)`, then `append(term, log.get_length(), payload)`.
`FencedError` means refused; after `LogUnavailableError`, repeat the call to learn its outcome.
`storage.sqlite_log.copy_log(log, path)` writes a SQLite copy, and `delete_log()` removes the log from etcd.

## Operating etcd

**Never start `etcd` by hand on these directories.** It does not detect an empty or old disk, and can then
lose acknowledged commits. `orbital-rebalancer etcd` does: a member whose peers are running rejoins empty
under a new identity, and after a whole-cluster restart the two most recent logs form the quorum
([rule](../etcd-restart-rule.md)). An etcd that you operate yourself lacks this protection.

A member discards its data only after it has read both peers' databases, and found them equal and intact. A running
member compares its database with its peers' before it prints `ready`, when a peer restarts, and once a minute (less
often if that takes over 0.6 s). If its own is corrupt, or etcd keeps crashing on it while both peers have theirs,
it rejoins empty. A member that cannot write keeps its data and retries. A client reads a damaged entry from another member.

- At most one disk may be empty, old or corrupt at a time. A rejoining member counts as damaged until it prints `ready`.
- Once two members have been down together, all three commands must run again.
- With two empty disks the cluster waits forever, since the third may lack commits. With three it starts empty.
  Two old disks can lose commits; a client or a run directory that saw them refuses the log.
- If both peers hold a corrupt log, a stopped member prints `keeping its data` and waits. It has the last intact copy,
  if any. Copy its directory, and then delete that log with `free-etcd`.
- If etcd still keeps exiting on one corrupt disk, stop that host's command, delete its `memberN` directory and
  start it again. Never delete those of two members.

At the quota, a run exits 3. Stopped runs leave their logs behind.
`free-etcd ENDPOINT,... --secret-file secret` lists them. `--delete RUN_NAME` deletes one, with the files
that it left for host 0. If two logs have one name, pass the listed `log_id` instead. A host 0 whose mirror is complete can still resume a deleted run. Both need two members, compact the whole etcd and end the quota alarm, which a larger `--quota-gib` alone does not. Then resume the run.

## Snapshots

Each host compacts its log every 256 epochs, in a separate process that the job does not wait for. Fleets of over
1,024 satellites do so more often, down to every 16 epochs. The process saves the state that follows from the log
in `snapshots/`, so a start replays only the entries after that.

The launcher also saves what it knows of the history there, so a start decodes only the events after that.

A snapshot is only a cache. If it is absent or damaged, or belongs to another log or version of this package, the start replays
the whole log instead. New stopping limits, such as a later horizon, also cost one whole replay.
Snapshots are Python pickles, so `resume` only directories that you trust, as for their stored code.

## Archives

On several hosts, the same process copies the log to the host's *archive*, in `log-archive/`. Once every host has an
entry on its disk, the entry is deleted from etcd. So etcd holds about two intervals between compactions.
It frees the space of deleted entries every five minutes, so its file also has room for what the job writes in that time.

| Situation | Outcome |
|---|---|
| A host is down | No entry leaves etcd until it returns, so it finds all that it has missed. etcd grows meanwhile. |
| A host has an empty or old disk, or a damaged archive | It fetches the missing entries from any other host, through etcd, before it joins. |
| No other host is running then | It waits for `cluster.stall_timeout_s`, and exits 3. Run `resume` on another host, and repeat the command. |
| All hosts lose their disks or are restored from backups | The entries that no archive has are lost, and the job cannot continue. |
| The job has one host | Its log stays in etcd as a whole, because that host's disk would be the only copy. |

## Modules with computed names

A run finds your modules in two ways. It follows their `import` statements, also inside functions. And it records each module that
is executed while it builds the job and tries a round, including by `importlib` or `runpy`. An optional module that was absent at the
first start stays absent.

Your code may still load another module later, by a computed name or path. What happens then depends on the run:

| Run | Outcome |
|---|---|
| On one host, without `cluster.etcd_endpoints` | The run stores the module when it is first loaded. It exits 2 if the file was written after the run started. |
| With `cluster.etcd_endpoints` | The run exits 2 before the module is executed, because the hosts have not compared it. |

List such a module in `input_files` to avoid both errors. A module that your code writes itself is not stored.

If your code finds its modules by listing a directory, as `pkgutil.iter_modules` does, list that directory in `input_files`.
Otherwise a later start finds only the modules that are still there.

## Format

Each file in `inputs/` is read-only, and its name is the XXH3-128 hash of its content. `manifest.json` lists the files by role, with
the fixed settings and the paths of the originals. An array of the data set is a file of raw elements in C order. If it is over 1 MiB, it is a hard
link into the cache where the file system allows. Your own files are always copied.

The *job id* in the manifest and in the first entry of the commit log is a hash of the settings and the stored content. It omits what
may differ between hosts or starts: paths, comments in modules, the three stopping limits, the `[cluster]` keys, and changes of
computed weights below about 0.01%.

A run of an earlier release has no `inputs/` until its first `resume`.
