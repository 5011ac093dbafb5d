# A power loss changed the model, or ended an in-process run

## Symptom
- The test at the limits cut the power of three machines. The default job got another model, and took 233 s instead of 271 s.
- The review of the tests emptied the client states of a killed `scaffold` run. `resume` gave another model, without a fault.
- The manual admitted that `resume` refuses an in-process run after a power loss.

## Cause
[An optimization](../round-path.md) synced the client state only every 128 KiB, and replaced the test of its durability by one that
allowed the loss. It took the state for an aid of a few algorithms, but the default job keeps its replay table there. A satellite
also had no way to know that it had ever saved a state. [The in-process engine](../in-process-engine.md) synced no store at all.

## Fix
**The state is synced before the update leaves.** It cannot share the debit's sync. That precedes the training, and the next one
follows the commit.

**The gauge's slot lists the versions of the last two saved states.** A round that finds an older or no state records a fault. The
slot is outside the store, and is written after the state, so a power loss cannot put it ahead. Two versions are needed because
`resume` repeats the open round, which reads the earlier one. The account could not hold them: it is saved only at the next plan.
A torn last record no longer counts as damage, since no round needs it.

**The in-process engine syncs like real processes, except that it batches the gauges and client states.** A batch precedes each
entry of the log, each change of a satellite's parts, and the injector's step. Those are the points from which `resume` continues.

| Syncing 600 appended files, three times | Wall-clock ms |
|---|---|
| One after the other | 368, 211, 293 |
| 8 threads (chosen) | 61, 50, 46 |
| 32 threads | 68, 63, 50 |
| Starting all writes first, with `posix_fadvise` | 95, 65, 142 |
| One `syncfs`, which also waits for other programs' writes | 850, 15, 18 |

Batching every sync was rejected on paper. A power loss could then keep a journal record without its segment, or a gauge that is
ahead of its account, which no kill can leave.

**The events that explain absent tiles are synced.** This was a surprise of the new test: with scheduled faults, the model was right
but three unscheduled faults were counted. The history had lost `Deleted` events whose deletions were durable. Real processes had
the same bug in a window of 0.25 s.

**Two more unsynced writes showed only when the power failed at random syncs** of five kinds of job, on both engines:

- A release's journal record was lost while its segment stayed removed, which counted as a damaged store. The record is now synced at
  once. Without scheduled faults that only moves a sync, since the next account used to do it.
- A satellite that a scheduled fault stops leaves its staged tiles unsynced, and finds them when it returns. A power loss in between
  removed them, which changed one report and the mission time of later parcels by 0.2 µs. The engines now sync that file. The first
  guess was the lost release, and fixing that changed nothing here.

Two further differences were the emulation's own: a new directory had got the inode of a wiped one, and so its old files.
After these fixes, the failed points and their neighbours gave the undisturbed summary, as about 40 other points already had.

## Cost
Real processes sync twice for each satellite and round instead of once, and the in-process engine once, in batches.
`examples/orbit.toml` on EuroSAT, with 1,000 tiles on each of 600 satellites and 8 rounds, ran alternately on two cores. Other work
loaded the machine and its disk, so the noise exceeds any difference but the in-process engine's last two pairs. All twelve runs gave one model.

| Engine | Before | After |
|---|---|---|
| `processes`, wall-clock s | 25.5, 39.5, 38.8 | 29.4, 42.0, 35.7 |
| `processes`, CPU s | 44.6, 67.9, 66.4 | 53.4, 70.6, 63.4 |
| `in-process`, wall-clock s | 31.0 (it filled the cache), 19.2, 15.6 | 19.0, 23.5, 17.9 |

Those runs turned out to have an unlimited number of BLAS threads. This repetition has one, and lacked the time for its last pair:

| Engine | Before | After |
|---|---|---|
| `processes` on three cores, wall-clock s | 24.3, 25.8, 25.2 | 26.3, 26.0 |
| `processes`, CPU s | 60.0, 60.3, 57.2 | 62.2, 63.2 |
| `in-process` on one core, wall-clock s | 20.8, 21.7, 19.2 | 25.5, 25.6 |

Real processes thus lose about 4%, and the in-process engine about 5 s or a quarter, of which the first syncs of 600 stores are a part. A job with scheduled faults
also syncs each account in turn, which was not measured. The experiment on three machines was not repeated.

[A group commit](../group-commit.md) has since replaced the syncs of small states by one for each host.

## What is left
Once a scheduled fault has damaged a satellite's disk, a later real loss of its client state is attributed to that fault, like any
other corrupt file of that store. An in-process run of format 8 that lost power is still refused.

## Test
`tests/support/power_loss.py` records what each `fsync` makes durable, kills the job at a chosen sync, and rebuilds the directory
from that record. `tests/end_to_end/disk_faults/test_power_loss.py` uses it on both engines. `tests/storage/test_client_state.py`
has the earlier test of durability again, with power losses at more points.
