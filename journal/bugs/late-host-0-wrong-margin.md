# A late host 0 overstated the reserve margin

**Found by** the independent test of several hosts. Host 0 returned after the end and reported
14.79 Wh instead of 12.80 Wh. Once the other histories were copied, as the manual said, `check` found a `summary-mismatch`.
That host 0 fetched no histories, and only 512 MiB of tensors, was a known limit.

**Cause.** The margin comes from the debits in the histories, and the other hosts had exited with theirs.

**Fix** (`runtime/replication/history_handover.py`). A host whose history host 0 has not fetched leaves it in etcd, compressed.
Host 0 collects it before it writes the summary. An inventory is taken only if the log has not grown since. `check` now passes
on such a run, without a manual copy.

**What remains.** Each handover is limited to 512 MiB. etcd is the only process that outlives the job, and its quota
is shared: an unlimited handover would stop every other job, and before `Finish` this one too. Nothing is lost, since a majority of the
hosts holds every tensor file, and the newest model is always handed over first. Older files beyond the limit are
[fetched by `resume`](late-host-0-lacks-models.md). A host whose history exceeds the limit or the quota asks for a manual copy.

**Cost.** The other hosts exit later by the time of the upload, only if host 0 is absent.

**Test.** `test_host_zero_writes_the_results_if_it_returns_after_the_end` in `tests/end_to_end/deployment/test_hosts.py`. It used to require
the verdict `incomplete`, and now requires `passed` and identical history files.
