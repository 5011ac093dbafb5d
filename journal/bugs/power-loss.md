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

## What is left
Once a scheduled fault has damaged a satellite's disk, a later real loss of its client state is attributed to that fault, like any
other corrupt file of that store. An in-process run of format 8 that lost power is still refused.

## Test
`tests/support/power_loss.py` records what each `fsync` makes durable, kills the job at a chosen sync, and rebuilds the directory
from that record. `tests/end_to_end/disk_faults/test_power_loss.py` uses it on both engines. `tests/storage/test_client_state.py`
has the earlier test of durability again, with power losses at more points.
