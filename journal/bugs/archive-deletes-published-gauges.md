# Host 0 deleted the battery gauges that it then waited for

**Found by** the independent test of the fixes. A regression of [the approval of a horizon](horizon-approved-without-debits.md).
The other hosts waited in `resume`, a late host 0 wrote the results, and its own `resume` then exited 2.

**Cause.** The hosts published their gauges once, under the log's prefix, which host 0 deletes when it archives the log.

**Fix.** A waiting host publishes them again whenever the log's state changes (`runs/late_host.py`).

**Cost.** One write to etcd for each such change.

**Test.** `test_gauges_are_published_again_after_the_log_is_archived` in `tests/end_to_end/host_resume/test_host_consent.py`.
