# An old directory of host 0 restored a shorter log, and published its model

**Found by** the independent test of the operator's tools. Host 0 returned after its replacement had finished the job.
`resume --finish` there published version 4 of 81, and `launch` left the old entries in etcd.

**Cause.** Host 0 restores its copy of the log if etcd marks the log as archived. The marker was empty, so any copy passed.

**Fix.** The marker holds the log's length and the random id of its first leader. On several hosts, a shorter copy of that log exits 1
before anything is written (`runs/stopped_log.py`).

**Rejected.** The length alone would refuse to extend a job after a longer one had reused its name.

**Failed attempt.** The first version still accepted the marker of a later job of that name, which the independent test of the fixes used to publish version 4
again. It also left no way to continue a backup of all hosts, so `free-etcd --delete` now removes a marker.

**Second fix.** A later job of the name replaced the marker, so a finished backup of host 0 that predated an extension was accepted. Each job's
length now also has a key under its first leader's id, which later jobs leave alone. `free-etcd --delete` removes these keys only
if the name has no entries: otherwise deleting a later, stopped job would admit the backup again.

**Left.** The markers of earlier formats have [their own entry](backup-of-earlier-release-accepted.md). A backup of a run on one host holds the whole job, and may still continue.

**Cost.** One more scan of the log's manifests when it is archived, and one small key in etcd for each finished job.

**Tests.** `test_old_copy_of_host_zero_cannot_restore_a_shorter_log`, `test_outdated_finished_backup_is_refused_after_later_jobs` and `test_finished_job_is_extended_after_a_longer_job_of_its_name` in
`tests/end_to_end/host_resume/test_log_identity.py`.
