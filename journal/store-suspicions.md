# Suspected bugs of the store that got no fix

## An older account after a truncated journal
If the journal has lost no segment, a running store does adopt its older account and transfer buffer. That refunds no energy. The
state machine keeps its own account, and saves it with the next debit. After a restart, the case is that of `stale_disk`: the plan's
bound limits the level under a ground leader, and the gauge under a lease. A receipt covers only held tiles, whatever the buffer says.

Forty jobs in one process each had seven random truncations, with either leader, with and without moves, and with and without a
restart. The stores adopted an older account 195 times. No tile was missing, and `check` found no violation. Without moves, every final
gauge equalled that of the undisturbed job. With moves, jobs ended up to 16 microseconds apart, and no gauge was over 1.1e-6 Wh higher.

## Superseded segments that stay on the disk
`storage_bytes` limits the held tiles, and a [kept segment](bugs/unverified-copy-supersedes-intact.md) adds none. Tiles that verify again
[could exceed it](bugs/returning-tiles-exceed-storage.md), and that is fixed.

By reading, such a file can occupy the space that a restoration needs on a real, full device, as can the released tiles of a segment that is still in use.
The tile then stays missing until there is space. This was not reproduced. Removing the file could destroy the only copy of that tile.

## A report pins its tiles before it verifies the disk
A rollback between the two leaves a receipt whose pin is only in memory, until the next debit saves it again. A rollback just after the
report does the same, and the sender keeps its copy until a later report. In 23 jobs in one process, without an archive and half of them with
a partition, the disk was emptied or rolled back at exactly that point. `check` found no violation. The other order would only make the verification older.

## A fault that never fires changes `energy_wh` in orbit
The lead stated a difference of 0.1%, but no job. 26 pairs of real runs, with and without such a fault, had the same `energy_wh` and the same debits up to the target.
They covered slow and fast links, passes, budgets and near horizons. It may predate [the fix of the hops in progress](bugs/energy-omits-hops-in-progress.md).

## A lease drops a deferred outage
[The epoch without actions](bugs/horizon-cuts-outage.md) had fixed that. With two outages and horizons of 100, 200 and 3,000 s, `recovery_s` is 600 s, as in one run.

## Every file of a run returned an I/O error after a power loss
`disks/power_loss_breaks_readers` failed once on a loaded machine: the kernel returned EIO for `run.lock` and `scenario.toml`. Six repetitions passed.
Lost writes leave absent or empty files, so the probable cause is that the script mounted the file system again while it was still shut down.
That is unproven, since the kernel's messages had been overwritten. With a second mount namespace that kept the mount alive, the script stopped in its set-up instead.
