# Ctrl-C on an empty host 0 copied another job's log

**Found by** the independent test of the operator's tools. After `free-etcd --delete`, the next `launch` in that directory exited 1 with a false violation of P2.

**Cause.** Every error except a refusal saved a snapshot of the log.

**Fix.** A host saves one only after it has made progress or taken part in a term (`runs/run.py`).

**Cost.** None.

**Test.** `test_interrupted_empty_host_copies_no_log` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
