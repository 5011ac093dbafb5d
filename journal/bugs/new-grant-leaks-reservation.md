# A leader that led again never reported its previous lease

**Found by** the independent test of the fixes. Six short partitions, each of which ended just before the next Grant, ended a job
after 7.1 of 100 Wh.

**Cause.** A Grant or a handover overwrote the earlier tenure, and its total with it.

**Fix.** Every end of a tenure but a handover keeps the total, as does a declined Grant, and
[the ground asks for it](lost-total-leaks-reservation.md). A leader that concedes to a rival now charges its undone plans first.

**Limit.** The total is unknown if the bundle arrives after an unscheduled restart, and before the leader's next epoch.

**Test.** `test_former_leader_that_leads_again_reports_its_total` in `tests/protocol/orbit/test_lease_totals.py`.
