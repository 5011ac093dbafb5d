# A host that restarted after the end left no history for the late host 0

**Found by** the independent test of the fixes. Hosts 1 and 2 were interrupted while they waited for the absent host 0,
and their repeated commands exited 0. Host 0 then reported 1,503 intact tiles as missing, and too high a reserve margin.

**Cause.** Only a launcher that had seen the job end left its history in etcd.

**Fix** (`runs/run.py`). A host that has no summary, and finds the finished log still in etcd, verifies its stores and leaves
its history and inventory there before it exits. That includes a host that was down at the end.

The tester also read that an upload ended with an uncaught `FencedError` if host 0 collected it meanwhile. The host
now prints which files to copy, as for any other failed upload.

**Cost.** Such a host reads its stores once before it exits.

**Test.** `tests/end_to_end/host_resume/test_log_identity.py::test_host_that_restarts_after_the_end_leaves_its_history`.
