# A plan that its leader refused was charged to the whole fleet

**Found by** the independent test of jobs led from orbit. With `low_income` on the leader, a job reported 9.62 Wh and exhausted its budget of 10 Wh, while the satellites had debited 4.81 Wh.

**Cause.** A leader that cannot afford its own plan forwards it to nobody. Its commit then had no report, and such a commit charges every action, as does the meter. The leader repeated that until it had recharged.

| Option | Verdict |
|---|---|
| List every satellite in `Commit.refusals` | No level of `Admission` omits the relaying, and `refused_action_count` would count satellites that saw nothing. |
| Treat each commit without reports by its own leader as free | Wrong after a rewind: the first execution may have sent the plan. |
| **`Commit.is_unsent`** | Chosen. The leader sets it if its account refused the plan and its gauge shows no debit of it. |

**Fix.** Such a commit has no energy and idle levels, and it settles the plan in the meter. A standby that closes the same epoch does not know this, so its commit still charges the whole plan.
The summary counts the commit that the ground has received. `check` had preferred the leader's own, which would have failed such a run, and now follows the summary.

In a finished run with `low_income` and without unscheduled failures, `check` reports `summary-mismatch` if a leader plans on after a commit that charges a plan without any debit. The script's job now reaches its target, and reports the 6.25 Wh that were debited.
The rule first applied to every history. Simulator seed 5000001 then failed, because a leader's write of its debit failed, which nothing records.
Such a plan stays charged: the write may succeed when the plan is repeated.

**Cost.** One optional field of `Commit` (format 9).

**Tests.** `test_plan_that_its_leader_refuses_is_not_charged` and `test_check_finds_a_charge_for_an_unsent_plan` in `tests/protocol/orbit/test_energy_meter.py`.
