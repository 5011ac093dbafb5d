# `status` and `report` showed host 0's outdated copy of the log without a notice

**Found by** reading, and then reproduced. Host 0 stopped at version 3, and the others went on to 6. `status` named 6, and with a frozen etcd
3 without a warning. `report` called the run unfinished after 3 rounds.

**Cause.** `status` warned only if the directory had no copy. `report` always uses the copy, which matches the directory's history.

**Fix.** `status` warns whenever it cannot read etcd (`results/status.py`). The report of an unfinished run with standbys on etcd has a caveat.

**Left.** `open_run` falls back to the copy without a warning, as documented.

**Cost.** None.

**Test.** `test_status_and_report_say_that_the_copy_of_the_log_may_be_outdated` in `tests/end_to_end/host_resume/test_etcd_resume.py`.
