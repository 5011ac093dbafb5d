# A probe that the budget did not cover counted as unanswered

**Found by** the independent review of [the fix for unaffordable notices](bug-unaffordable-notice-stalls-lease.md), which exposed this older defect in a new case.

**Symptom.** With an uplink of 3 kbit/s and a budget of 1.2 Wh, a link drop of 9 s ended the job as `infeasible` after 5 rounds and 0.94 Wh.
Without the drop, it reached its target.

**Cause.** After the last affordable notice, the lease has the rest of the budget. `_send_notice` returned infinity both for a missing route and for a failed debit,
so one lost heartbeat revoked a healthy leader without a probe.

**Fix.** A failed debit returns `None`. The lease then stays, and the ground tries again after one heartbeat interval. The job reaches its target after 8 rounds and 1.12 Wh.

**Cost.** If the leader is really lost at that point, the job ends as `horizon`, and its reason no longer names the budget. That is the case `lost_leader` in
`tests/known_issues/test_unaffordable_notices.py`.

**Test.** `test_unaffordable_probe_does_not_revoke_the_lease` in `tests/protocol/orbit/test_notice_budget.py`.
