# An empty replacement regenerated destroyed tiles

**Found by** the independent test of several hosts. A job without a ground archive had ended. A repeated `launch`
on an empty host 2 provisioned its 1,800 tiles again, and after a `resume` `check` passed.

**Cause.** An archived log has no entries, and "no entries" meant "a new job".

**Fix** (`runs/late_host.py`). An archived log is ambiguous: the same job may be resumed, or the same command may start
afresh. Only host 0 can tell, since it holds the copy. So another host waits, without writing anything, until host 0
has either reopened the log or cleared the archive marker for a new job.

**Rejected.** A job id in the marker: a repeated job has the same id. Removing the tiles when a fresh launcher exits: the
job may begin at that very moment, and without an archive they would be lost.

**The same mistake elsewhere.** After `free-etcd --delete`, or in a new etcd, no marker exists, and a replacement that starts
before host 0 does provision. It first records that in etcd, and host 0 refuses to restore the log until that host has been emptied.

**Cost.** When a run name is reused, the other hosts provision only after host 0 has started. A new job's hosts make two
more requests to etcd.

**Tests.** `test_replacement_after_the_end_regenerates_no_tiles`, `test_tiles_that_were_generated_for_a_lost_log_never_join_the_job` and
`test_name_of_an_archived_log_serves_a_new_job` in `tests/end_to_end/host_resume/test_log_identity.py`.
