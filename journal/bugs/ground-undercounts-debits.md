# A lost battery gauge hid a rollback, so a former leader exceeded the budget

**Found by** simulator seed 4401204, which also fails at 48e263f. The ground counted 3.62 Wh, and the debits were 3.80 Wh.

**Symptom.** A former leader lost its disk and its gauge, and later got back an old disk on which it still held its first lease.
It reported 0.45 Wh as the total of that lease instead of over 1 Wh, and the ground released the rest. In a directed test, such a satellite
led again, and the job debited 4.42 Wh of a budget of 4 Wh.

**Cause.** A satellite [detects an old disk](stale-relay-spends-budget-again.md) because the gauge's `clock_s` is later than the mailbox's.
The replacement of a lost gauge started with `clock_s = 0`, so every disk looked current. A host that is restored from a backup has both faults at once,
since it [discards its gauges](restored-host-refunds-energy.md).

**Fix.** `SatelliteMachine.read_account` starts a replacement at the present time. A disk from before that time then counts as rolled back.

**The same mistake elsewhere.** The [exception for a repeated hop](repeated-hop-hides-mailbox-rollback.md) also applied if the account listed no unsaved hop at all,
which is the case after a rollback of the whole disk. It now requires that hop. This was found by reading the code, and no seed showed it.

**On real processes.** A run was extended once, got back its `satellites/` from an early stop with an empty `gauges` file, and was extended again.
The ground counted 7.893 Wh. The debits were 7.921 Wh before the fix, and are 7.846 Wh with it.

**Cost.** Under a budget, a satellite that loses only its gauge also drops its parcels and its lease, whose limit stays reserved.

**Left.** On one host, a `gauges` file that is replaced by hand with an older copy is trusted. `check` then reports a violation of P4.

**Tests.** `tests/protocol/orbit/test_budget_faults.py`, and the last case of `test_repeated_hop_restarts_parcels_if_the_mailbox_also_lacks_an_earlier_hop`
in `tests/protocol/orbit/test_recovery.py`.
