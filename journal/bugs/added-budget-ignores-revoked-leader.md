# A revoked leader spent a budget that `resume` had added

**Found by** the independent test of the core. A partition hid a revocation from its leader, and the run ended at its horizon. `resume`
added a budget of 8 Wh, and 12.2 Wh were debited. In another case the debits fitted, but `energy_wh` was 7.08 of 7 Wh.

**Cause.** Only an open lease prevented a lower budget. The revoked lease had no limit, so its leader and the new leases each counted the whole
budget on their own chains. And the ground began with the history's debits, whereas the summary charges whole plans.

**Fix.** A `Continuation` under a lower budget stops the leaders of all ended leases, and their parcels with tensors are no longer sent.
The satellites learn this as they learn the budget. The ground counts at least the summary's energy as spent. An unfinished run gets no
`Continuation`, so `resume` refuses to lower its budget while an ended lease has a reservation.

**Rejected.** Refusing after every unconfirmed revocation would also refuse each run whose leader once crashed.

**Cost.** Such an unfinished run needs `--finish` first. Small parcels that are already on their way still arrive, uncharged if their lease had no limit.

**Test.** `tests/protocol/orbit/test_budget_changes.py`.
