# `resume` failed unless the other hosts waited for the log's restoration

**Found by** the independent test of several hosts. Hosts 1 and 2 started 1 s
after host 0, took the job for finished and exited. Host 0 waited for them and exited 3.

**Cause.** The log stays empty and archived while host 0 copies it back, and a resumed host treated that as the end.

**Fix.** The other hosts wait until the log is open (`runs/late_host.py`), so the order of the commands no longer matters.
The timeout restarts whenever another entry has been restored. They then run the log guard, which could not run before.

**Cost.** A host cannot know that host 0 has found nothing to do. A needless `resume` exits 0 there after 20 failure
timeouts. With a changed limit, it exits 3 after `cluster.stall_timeout_s`.

**Test.** `test_other_hosts_wait_until_host_zero_has_reopened_the_job` in `tests/end_to_end/host_resume/test_log_identity.py`.
