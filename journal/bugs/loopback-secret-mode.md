# The loopback secret had mode 0444

**Found by** the independent test of the operator's tools. Only its directory's mode 0700 protected the file, so a copy was readable by all.

**Cause.** `publish_file` makes every file read-only for everyone. **Fix.** `load_local_secret` sets mode 0400, also on an existing file.
The PEM files already had mode 0600. **Cost.** None.

**Test.** `tests/etcd/test_access.py::test_loopback_secret_is_readable_only_by_its_owner`.
