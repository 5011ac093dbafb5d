# `energy_wh` includes the rest of the actions that are running at the end (open)

**Found by** a developer, who followed up a lead of the independent test of the core.

**Symptom.** A job of 56 satellites, led from orbit without faults, ends at 3.49 s. Its `energy_wh` is 1.863, but the satellites' debits up to then are 1.681 Wh.
The sum with `energy_after_target_wh` equals all debits. The excess is less than one round, so it matters only in jobs of a few rounds.

**Cause.** `compute_planned_energy` and `EnergyAccount.compute_balance` count an action whole if it begins before `mission_time_s`. The checker's `_compute_started_shares` has the same rule.

**Why it is open.** No fix was built. It would clip each action at `mission_time_s` in both, and the checker would keep the present rule for the summaries of earlier formats.
It changes `energy_wh` of most jobs that a satellite leads, including the outputs that the manual shows.

**Test.** `tests/known_issues/test_energy_at_the_end.py` is expected to fail.
