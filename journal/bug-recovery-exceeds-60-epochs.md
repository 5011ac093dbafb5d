# Open: two strict seeds do not recover within 60 epochs

**Found by** 2 of 1,250 seeds of the strict orbit simulator. In 7400101 the job has not ended by then, and in 7400947 four satellites still have surplus copies.
Neither was repeated on real processes.

**Cause.** Not traced. Both pass at 48e263f, which does not prove a regression, because any change of the protocol shifts a seed's random faults.

In the same run, 4400465 and 4400923 ended at the horizon without naming their budget. Both pass before 13ffb8a, and pass again since [the reason names the budget](bug-unaffordable-probe-revokes-lease.md).

**Test.** `test_job_recovers_within_60_epochs` in `tests/known_issues/test_simulator_seeds.py`, an expected failure.
