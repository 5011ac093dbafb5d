# `check` reported lost tiles on a restored host 0 that was killed before another host joined

**Found by** the independent test of the fixes. It is a regression of [checking killed runs](check-refuses-killed-etcd-run.md).

**Cause.** `check` read the whole log from etcd if host 0's last start was killed. That start had taken part in no term,
so no file showed that the job had continued since the backup.

**Fix.** `check` also exits 2 and asks for a `resume` if the last start with a term stopped cleanly (`results/check.py`).

**Cost.** A host 0 that was stopped, resumed and killed before its next term cannot be checked or reported until it is resumed, as in 0.3.0.

**Test.** `test_restored_host_zero_that_is_killed_alone_is_not_checked_against_later_epochs` in `tests/end_to_end/host_resume/test_log_identity.py`.
