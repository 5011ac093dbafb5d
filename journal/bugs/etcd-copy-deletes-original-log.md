# Finishing a copy of a run deleted the original's log from etcd

**Found by** the independent test of the operator's tools. After `resume COPY --finish`,
the original exited 1 with an empty log. A backup of a stopped run could not continue either, although it held a complete snapshot.

**Cause.** Both directories had one run name in `run.json`. The snapshot was copied back only for a finished run.

**Fix** (`runs/copied_run.py`). A directory of `run` that is not where `run.json` says gets a new run name, and its log is
filled from its snapshot, or else from the original's. The hosts of `launch` cannot agree on a new name, so there a copy is refused
while the original exists. An empty log is now restored from a stopped run's snapshot too. On several hosts that requires the
archive marker, because the others may have committed more after host 0 stopped.

**Cost.** A moved run leaves its old log in etcd until `free-etcd --delete`: a move cannot be told from a copy to another
machine. For the same reason, a copy of a directory of `launch` on another machine is not recognized
([what it does instead](remote-copy-deletes-log.md)).

**Tests.** The three tests of copies and backups in `tests/end_to_end/host_resume/test_log_identity.py`.
