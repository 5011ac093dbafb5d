# `check` passed further mutations of real runs

**Found by** the review of the checker. It changed each field of up to three instances of each event and log entry, dropped, doubled and delayed
events, and changed each summary key, the satellites' ratings and single light times. The runs had a ground leader with and without faults, and a
leader in orbit with a fork. Most surviving mutations break no promise: they overstate a charge, or change an estimate or a hyperparameter.

| Passed | Cause | Now |
|---|---|---|
| A report without a sum that arrives after its commit | Only sums were compared with the deadline. | `causality` |
| An uplink before its plan's start | Messages were bound to hops, but hops not to their plan. | `causality` |
| A handoff whose target's report never arrived | Only the target's own receipt event was required. | `unreported-knowledge`, also for losses and copies |
| A parcel or a standby's step before its debit | The order was checked only for plans. | `action-before-debit` |
| A duplicated `ParcelSent` | A rewind records an equal event. But a rewind needs a new term. | `uncharged-repeat` if the copies exceed the terms |
| A Genesis with an archive that the scenario lacks | The rules for last copies followed only the Genesis. | `restored-without-archive` |
| An unknown node as a trainer, as a lease's holder or in a missed hop | It raised `IndexError`, or passed. | `log-malformed` |
| A deletion whose notice may be lost in a gap | The check was dropped. | Unverified `delete-before-commit` |
| Any `outcome`, `missing_tile_counts`, `recoverable_tile_count`, `silent_satellites`, `test_accuracy` or `min_class_recall`. Any count of forks without a lease, or restoration time without a restoration | They were not compared. | `summary-mismatch` |

The missing tiles are compared with the run's own inventories. The present stores may have been damaged or repaired since.

**What remains.** The bound on parcels is loose in a run with several terms. docs/checker.md lists the summary keys that are not checked.

**Cost.** Not measured. Each new check is one pass over records that were already in memory.

**Tests.** The last edits of `tests/checker/test_violations.py` and the tests after them, the edits from `send_parcel_before_its_debit` in
`test_orbit.py`, and `test_edited_result_fails` in `test_verdicts.py`.
