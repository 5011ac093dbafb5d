# `check` refused a stopped host 0 that had no copy of the log

**Found by** the review of the promises: `check` accepts any stopped run. It exited 2 for a host 0 that could not reach etcd when it stopped,
or whose next start was killed before it joined a leader.

**Cause.** The other hosts may have continued, and the history of a clean stop has no gap for their epochs.

**Fix.** `check` and `report` copy [the part of the log that the history covers](restored-host-0-second-resume.md) from etcd. No rule of the checker changed.

**Cost.** Two more reads of the log, only for such a directory.

**Test.** `test_stopped_host_0_is_not_checked_against_later_epochs` in `tests/end_to_end/host_resume/test_killed_etcd_run.py`.
