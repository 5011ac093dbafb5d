# An outdated backup of host 0 was accepted if an earlier release had finished its job

**Found by** reading [the fix for the current format](old-host-0-restores-shorter-log.md). `resume --finish` on the backup published an old version.

**Cause.** The archive marker of 0.3.0 is empty, and any copy passed it. That of format 4 has the length, but the next job of the name deleted it.

**Fix.** An empty marker still shows that the job finished, so a copy without a Finish exits 1 (`runs/stopped_log.py`).
`clear_archive` moves a length of format 4 to the job's own key.

**Open.** A finished backup that predates an extension under 0.3.0 is accepted on host 0. Its directory and etcd are then exactly as they were before that
extension, when `resume` must work, so host 0 cannot detect it. The other hosts do, from their journals, and exit 1.

**Cost.** One more read of etcd at the start of a job.

**Tests.** `test_stopped_backup_of_a_job_that_format_3_finished_is_refused` and `test_length_of_a_job_that_format_4_finished_outlives_a_later_job` in
`tests/end_to_end/host_resume/test_log_identity.py`. The expected failure is in `tests/known_issues/test_host_limits.py`.
