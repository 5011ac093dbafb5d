# The reserve margin charged a plan that never arrived

In runs with failing contacts, `check` rejected `min_reserve_margin_wh` as too low.

The summary charges a satellite that has not reported for its whole plan, unless the history shows that it never debited the plan. It ignored
that evidence for the history's last epoch, which a later start might execute again. If a failure cut satellites off in the job's last epoch,
they were charged for a plan that they never received.

An epoch that was committed before the job finished is never executed again, so its evidence now counts.
`tests/results/test_reserve_margin.py` has the case.
