# A restored host 0 without its mirror was `violated`

**Found by** [the review of changed tests](../review-of-changed-tests.md), which ran the deleted test of
[an earlier bug](restored-host-0-second-resume.md) again. Host 0 was restored from an older backup, and its `commit-log.sqlite` was deleted.
`check` exited 1, although no promise was broken. Commit 0ed03b7 gave `incomplete`.

**Cause.** The history of a host 0 that has stopped cleanly has no gap, and covers only the entries of its mirror. Without the mirror, `check`
read the whole log from etcd, and compared the later epochs with that history.

**Fix.** If the mirror is absent and etcd has a later term than any history, `check` exits 2 and asks for `resume` on all hosts.
After that, the verdict is `incomplete`.

**Rejected.** Deriving the covered prefix from the history, as 0ed03b7 did, needs a second authority for the log's length.
No command deletes a mirror any more, so only a user's deletion leads here.

**Test.** `test_restored_host_zero_without_its_mirror_is_checked_only_after_it_has_rejoined` in `tests/end_to_end/host_resume/test_log_identity.py`.
