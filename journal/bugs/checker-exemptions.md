# Five exemptions let `check` pass wrong runs

**Found by** a review of the rules that true rates, repair in orbit and stages had added. Each exemption had a valid reason,
but covered more than that reason. Each hole was shown with a tampered run before it was closed.

| Exemption | What passed | Rule now |
|---|---|---|
| From its first `low_income` fault on, a satellite's level was held at the reserve. | A debit of 1 Wh with 0.3 Wh above the reserve, after a fault that had cost 0.003 Wh. Any deficit outside a recorded action counted as a shutdown. | The level under the forecast income must keep the reserve, as before. |
| A commit had to state only the energy of the plans in its chain. | A commit that used an amendment's update, bypassed that amendment in the chain, and omitted its energy. | Only a commit without reports is exempt. The same holds for an amendment without a `Published` event. |
| A satellite could be charged at the lowest speed that it had ever reported, on any fork. | A leader that never forgot a slow report, and charged twice the time for the rest of the job. | The last report on the plan's own chain counts. |
| A stage's saving followed from the logged kernels, whatever their size. | Kernels with 1.5 times their positions, and so more operations than the whole model. | The kernels' operations must fit into the sample's. |
| A recorded fault's factor multiplied the rate. | With a factor of 100, a parcel at twice its contact's rate was no `rate-exceeded`. Another rule still found that run. | A factor counts as at most 1. |

**Why the forecast level is a valid bound.** A satellite admits a load only if its true level, continued with at most the forecast income, keeps
the reserve. The forecast level is never below the true one while it keeps the reserve itself. By induction over the admissions, it always does.
120 simulator seeds with true rates (9000000 to 9000119) pass with the new rules.

**Closed later.** One position too many of four, in `patch_cnn` on 8 pixels, fitted into the operations of the other layers and passed. Now some stride for each axis must give a kernel's
positions. A count that a smaller stride would give still passes if it fits, since the checker does not import the model. And a slow report now expires in the checker as it does in the leader.

**Tests.** `test_shutdown_excuses_only_the_income_that_was_lost`, `test_check_finds_a_commit_with_reports_that_omits_its_amendments_energy`,
`test_check_finds_a_slow_charge_after_a_report_of_full_speed`, `test_check_finds_a_slow_charge_after_its_report_has_expired`, `test_checker_rejects_kernels_with_too_many_positions` and
`test_recorded_fault_cannot_raise_a_rate`.
