# An outdated backup of host 0 was accepted while the finished log was in etcd

**Found by** the independent test of the operator's tools. Extending from that backup published `unscheduled_fault_count = 0`, although a killed host had cost 56 updates.

**Cause.** The lengths were compared only for an archived log, and a log with missing tiles is not archived. The failure was recorded only in the lost start of host 0.

**Fix.** A finished directory exits 1 if etcd has a finished log with later plans (`runs/stopped_log.py`). The count is at least 1 if another host has seen a start of host 0 that its history lacks.

**Cost.** None measurable.

**Test.** `test_outdated_backup_is_refused_while_the_log_is_in_etcd` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
