# Hosts refused a restored log because their archives held a term without entries

**Found by** seed 8102005 of the start simulator.

**Cause.** An archive copied every term that began at its end. A standby had acquired such a term while host 0 was down, so host 0's mirror lacked it.
After the log was deleted from etcd and restored from that mirror, another leader got the same number. The other hosts then exited 1, because
their archives were no prefix of the log.

**Fix.** An archive holds only the terms that begin before its end.

**Test.** `test_archive_stays_valid_if_a_restored_log_lacks_a_term_without_entries` in `tests/storage/test_log_archive.py`.
