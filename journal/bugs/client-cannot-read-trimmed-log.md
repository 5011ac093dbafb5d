# `copy_log` failed on a job of several hosts after 512 epochs

**Found by** the independent test of the operator's tools. The manual's `EtcdLog(endpoints, run_name, credentials)` has no archive, so it raised `LogTrimmedError` for entry 1, however often it was repeated.

**Fix.** Such a client writes a request to etcd, and waits. Any host with a current archive puts one batch back, deletes the earlier ones, and then deletes the request.
Registering the client as a further host would have reused more code, but a client that died would have stopped the trimming for good.
Returning at once after the request was rejected too: a first copy starts again from entry 0, so it would never pass the first batch.

**Cost.** One more read of etcd for each host every 0.5 s, once the log has been trimmed. The last batch, of at most 32 MiB, stays until the next trim.
While no launcher runs, the entries exist only on the hosts' disks, and the client fails after its timeout with that cause.

**Tests.** The two `test_client_without_an_archive_*` in `tests/storage/test_log_archive.py`.
