# The in-process engine

## The problem

A sweep runs hundreds of jobs, and each pays for hundreds of processes, their sockets and four syncs per satellite and round.
The tests' `InProcessCluster` gave the same model and mission time in one process, but wrote no run directory.

## Options

| Option | Finding |
|---|---|
| Give `InProcessCluster` a way to save its memory disks. | Rejected on reading it. It holds every tile and event in memory. It also has its own fault injection, which differs from the real one: `corrupt_disk` damages other bytes, and it has no fault checkpoint, no undoing of a rewound epoch's damage and no stale releases. All that would have been written twice. |
| Run its loop on the real run directory, with the real injector. | Chosen. `InProcessLoop` is the loop that the engine and `InProcessCluster` share. `SatelliteNode`, `StoreInjector` and `ContactFile` are the parts that the two engines share. Only `run_host` and `bind_host` branch on the engine. |

The nodes run in one forked child, not in the command's own process. A stop is then a kill at any point, from which `resume`
already recovers. A blocked plug-in can be timed out, and the results are written by a process whose model has not trained.

The engine is stored in `run.json` with the host's options, so `resume` needs no option for it.

## Syncs

One thread would wait for every sync in turn. These were the choices, of which only the last was built:

| Option | Finding |
|---|---|
| Keep all syncs. | The reference run has 192,000. |
| One `syncfs` before each log entry. | It also waits for the tiles that the other runs of a grid are writing. |
| Skip the syncs of the stores, gauges and history until the engine stops. | Chosen. A kill loses nothing, because the page cache has the writes. A power loss could leave the stores behind the log, which would look like disk faults and change the result. So the file `unsynced` holds the boot id meanwhile, and `resume` refuses a directory with another one. The run can always be repeated. |

The commit log, the tensors, the contact plan and the injector's files are synced as with processes.

## Equality

`tests/cluster/test_engines.py` compares all summary keys but the wall-clock ones on nine scenarios. Seven further seeds with random
faults of all kinds, with and without an archive, a leader in orbit and a standby coordinator, gave equal summaries too.
