# A nearer horizon made a report say that moving paid

**Found by** the independent test of the clients.

**Symptom.** A run took 36 s, and `none` was predicted at 52 s (26 to 105 s). With `training.horizon_s = 50`, "One run cannot tell" became "Probably yes".

**Cause.** The report did not test the interval of a baseline that misses the target, and the forecast replaced that interval by one around its end.

**Fix.** Such a forecast keeps its lower bound, and the run must beat it.

**Cost.** A run that ends within a factor of 1.35 of the baseline's end gets "One run cannot tell", even if the baseline would never reach the target.

**Test.** `test_the_payoff_needs_the_interval_of_a_baseline_that_misses` in `tests/report/test_findings.py`, and
`test_a_nearer_horizon_keeps_the_lower_bound_of_a_forecast` in `tests/report/test_run_report.py`.
