# `open_run` cannot read a log that is still in etcd

**Found by** the fix of [the stale status](bug-status-of-stopped-run-is-stale.md).

**Symptom.** `open_run` raises `InputError` for a killed run on etcd, and `status` names model version 4 where etcd
holds 5.

**Cause.** Both read only `commit-log.sqlite`, which such a run writes when it ends.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_open_run_reads_a_log_in_etcd` and `test_status_names_the_newest_model_in_etcd` in
`tests/known_issues/test_hosts.py`.
