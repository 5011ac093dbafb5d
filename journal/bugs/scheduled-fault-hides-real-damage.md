# A scheduled disk fault hid its satellite's real damage from `unscheduled_fault_count`

**Found by** the independent test of the operator's tools. A satellite had a `full_disk` fault of 1 s, and really lost its directory later. One seed gave two models, both with a count of 0.

**Cause.** Any disk fault exempted its targets for the whole run.

**Fix.** A fault explains damage only from its injection to the attempt after its discovery and the recovery (`results/fault_history.py`). `full_disk` explains none.

**Failed attempt.** At first only `corrupt_disk` explained later bad tiles. But a wiped store reports its absent initial segment at every verification, so a run with only scheduled faults got a count of 1.

**Left.** A recovery does not record which tiles are bad, so after a scheduled disk fault further bad bytes of that satellite are not counted. A lost or older directory is.
`tests/known_issues/test_fault_count.py` has the expected failure.

**Cost.** The summary also scans the `EpochStarted` events.

**Test.** `test_real_damage_counts_after_a_scheduled_fault` in `tests/end_to_end/host_resume/test_restored_hosts.py`.

**Also open.** The independent test of the fix found that a `stale_disk` fault without effect is never discovered, and so explains the next real loss. Ending its interval at the next recovery was not tried.
