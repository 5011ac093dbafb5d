# A late host 0 reopened a job that had finished under its new limits

**Found by** the independent test of the fixes. Hosts 1 and 2 resumed a stopped job with a later horizon, and finished
it. The same command on host 0 then appended a `Continuation`, found no other host, and exited 3 without a summary.

**Cause.** A host compared the limits only with its own `run.json`. The log did not say under which limits it had ended.

**Fix.** The leader's `Finish` stores its `limits` (format 4). Limits are not new if the log ends with a `Finish` that has them.

**Rejected.** Sending the limits with the history that the other hosts leave in etcd: host 0 may return before they do.

**Cost.** About 70 bytes per `Finish`, and one more read of the log's last entry when limits change.

**Test.** `tests/end_to_end/host_resume/test_log_identity.py::test_late_host_zero_reopens_only_a_job_that_finished_under_other_limits`.

The same tester found [an empty host 0 that ignored new limits](empty-host-0-ignores-new-limits.md) and
[a false report of a lost log](early-host-reports-lost-log.md).
