# A probe that the budget did not cover counted as unanswered

**Found by** the independent review of [the fix for unaffordable notices](unaffordable-notice-stalls-lease.md), which exposed this older defect in a new case.

**Symptom.** With an uplink of 3 kbit/s and a budget of 1.2 Wh, a link drop of 9 s ended the job as `infeasible` after 5 rounds and 0.94 Wh.
Without the drop, it reached its target.

**Cause.** After the last affordable notice, the lease has the rest of the budget. `_send_notice` returned infinity both for a missing route and for a failed debit,
so one lost heartbeat revoked a healthy leader without a probe.

**Fix.** A failed debit returns `None`. The lease then stays, and the ground tries again after one heartbeat interval. The job reaches its target after 8 rounds and 1.12 Wh.

**Cost.** If the leader is really lost at that point, the job ends as `horizon`. That is the expected failure in
`tests/known_issues/test_unaffordable_notices.py`. A timeout was rejected: without a probe, the ground cannot tell a lost leader from a long station outage.

**Regression.** The reason of such a job no longer named the budget, as simulator seeds 4400465, 4400923 and 4800673 showed. `LeaseManager.build_horizon_stop` now adds
that the budget covers no further notice, with the spent and the reserved energy.

**Tests.** `test_unaffordable_probe_does_not_revoke_the_lease` and `test_reason_at_the_horizon_names_a_budget_that_covers_no_probe` in `tests/protocol/orbit/test_renewal_budget.py`.
