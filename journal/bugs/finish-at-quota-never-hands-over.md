# After `resume --finish` at etcd's quota, its repetition handed nothing over

**Found by** the independent test of the operator's tools. After `free-etcd` and a second `--finish` on every host, the verdict stayed `incomplete`.

**Cause.** The other hosts had asked for a manual copy and written their summaries, so their second command returned at once.

**Fix** (`runs/run.py`). It uploads the history and the models again while the same log is open.

**Unexplained.** The original case then passed 6 of 7 times. The other, under heavy load, stayed `incomplete`, and its files were not kept.
A timeout of the first request would have been silent, so it now prints its cause.

**Cost.** That command waits up to 3 s for an etcd that has been stopped.

**Test.** `test_repeated_finish_hands_over_again` in `tests/end_to_end/host_resume/test_log_identity.py`.

**Left.** The original case still ended `incomplete` in 2 of 13 trials. In the one that was examined, host 1's uploads failed, and it asked for a manual copy. Deleting a failed
upload had ended the quota alarm, so host 0's first `--finish` succeeded without host 1's inventory. That verdict is true, and the log is gone before the repetition.
Running `free-etcd` before `--finish` avoids it.

**The archive marker.** At the quota, `archive_log` deleted the log without its marker, which tells a returning host that the job has finished. It now writes the marker after the
deletion, unless other logs still fill the quota (`test_log_that_is_archived_at_the_quota_leaves_its_marker`).
