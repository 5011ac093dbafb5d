# Open: a leader waits until the horizon for a notice that the ground cannot pay for

**Found by** a developer, who tested [the forecast of a lease's uplinks](bug-plan-omits-lease-uplinks.md).

**Symptom.** With an uplink of 10 kbit/s and a budget of 0.22 Wh, which `plan` approves, the satellites spend 0.13 Wh. The leader then waits, and the
job exits 3 at its horizon, with a reason that does not name the budget.

**Cause.** Once about four fifths of the budget are charged, `BudgetLedger.raise_limit` gives the lease all but 1% of it. If one notice costs more than that 1%, `_send_notice` cannot
debit it, and the leader never learns its limit. A notice is also charged for framing that it may not use, which the forecast omits.

**Not attempted.** The ground could pay for the notice before it raises the limit. It must also keep enough for one more, which tells the leader that no higher limit will come.

**Test.** `tests/known_issues/test_notice_budget.py`, an expected failure.
