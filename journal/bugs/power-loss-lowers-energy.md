# Under a leader in orbit, a power loss lowered `energy_wh`

**Found by** [reading the code](../leads-in-orbit-and-planning.md). After five real shutdowns of ext4, a run had the model of the
undisturbed one, but 24.2413 instead of 24.2555 Wh.

**Cause.** Only the history records the debits of bundles and of standbys' steps. It was synced every 0.25 s, so a bundle's hop
could be durable, and never repeated, while its debit's event was not.

**Fix.** The history is synced with each `LoadDebited` event, before the satellite draws the load (`runtime/files/history_writer.py`).
The same run now has exactly the undisturbed energy.

**Rejected.** The log's `bundle_energy_wh` is the leader's estimate with a reserve for retries, and not what was drawn.

**Cost.** A third sync for each such debit, after those of the journal and the gauge. That run has 112 of them.

A host that is lost for good has [its own fix](lost-host-lowers-energy.md).

**Test.** `test_debit_outside_a_plan_is_durable_once_it_is_recorded` in `tests/runtime/files/test_history_writer.py`.
