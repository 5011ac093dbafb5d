# A leader waited until the horizon for a notice that the ground could not pay for

**Found by** a developer, who tested [the forecast of a lease's uplinks](plan-omits-lease-uplinks.md).

**Symptom.** With an uplink of 10 kbit/s and a budget of 0.22 Wh, the satellites spent 0.13 Wh. The leader then waited, and the
job exited 3 at its horizon, with a reason that did not name the budget.

**Cause.** Once about four fifths of the budget were charged, `BudgetLedger.raise_limit` gave the lease all but 1% of it. If one notice cost more than that 1%,
`_send_notice` could not debit it, and the leader never learned its limit.

**Fix.** The ground debits the notice first, and then raises the limit. If the rest does not cover twice that debit, the notice or Grant states the highest limit,
so the leader awaits no other. `LeaseAccount.required_wh` is a new optional field.

**Comparison.** Of 28 jobs with uplinks of 3 kbit/s to 1 Mbit/s and budgets of 0.05 to 2 Wh, 13 waited until the horizon. Now all end with a reason that names the budget.
Those 13 train up to two more rounds, and the other 15 have the same rounds and energy.

**Cost.** One more route search for each Grant under a budget.

**Two further cases.** An independent review showed two cases on the real system in which the leader still waited until the horizon, with a reason that did not name the budget.
In one, the uplink falls from 1 Mbit/s to 2 kbit/s, so the next notice costs over twice as much. In the other, a link drop of 9 s loses the last affordable notice,
and the job misses its target with 0.76 of 1 Wh spent. `_send_notice` cannot debit another notice, while heartbeats keep the lease open.

- The ground predicted the next notice from the present route. It now also routes one at the arrival of the next heartbeat, and states the highest limit
  if that one is unaffordable or has no route. So a job whose table has only downlinks after some time also spends its budget.
- The ground keeps a notice that has reached no satellite, and posts it again if it cannot debit a new one. The first debit covers it, as it covers a detour.
  The job with the link drop now reaches its target. A refund was rejected: a new notice lists more versions, and so can cost more than the refund.

That costs one more route search for each notice under a budget. A leader that is lost after such a notice keeps the whole rest of the budget, even if the uplink
becomes fast again. `LeaseState` has two new optional fields.

**Still open.** The leader still waits if the last notice is lost behind a relay, may have arrived or has several parcels, or if a fault delays it until the uplink is too slow.
The reason at the horizon then names the budget.

**Limit, from reading the code.** A notice is also charged for framing that it may not use, which the forecast omits.

**Test.** `tests/protocol/orbit/test_renewal_budget.py`.

**A regression of that fix,** found by the independent test of the fixes. Only the next notice was priced, so one slow pass of 45 s released the whole budget, and the leader's loss then ended a job
that had reached its target before. Notices after doubling delays, up to `training.max_contact_wait_s`, are now priced too. That costs up to eight more route searches, only if the next notice is unaffordable.
A longer slow period still releases the budget, since the leader would otherwise idle. The test is `test_brief_slow_uplink_does_not_release_the_whole_budget`.
