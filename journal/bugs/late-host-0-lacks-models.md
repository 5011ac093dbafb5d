# A late host 0 could not get the models beyond 512 MiB

**Found by** reading the manual, which asked for a manual copy. Without one, `check` stayed incomplete for good.

**Cause.** The other hosts exit with the job, and leave only the newest 512 MiB in etcd.

**Why the limit stays.** A job's models have no bound, and etcd, the only process that outlives the job, has a quota that all
jobs share. No handover through it can hold every job. Any complete transfer needs host 0 and another host to run at once.

**Fix** (`runs/resume.py`). `resume` is that moment. A missing model file now counts as remaining work on several hosts, like a
missing tile. Host 0 reopens the job, and the leader stores every file on every reachable host before it finishes again. The
model and the mission time do not change. A job that `--finish` ended is not reopened, because it would train on.

**Rejected.** A larger limit only moves the bug. Hosts that wait for host 0 would never exit if it is lost.

**Cost.** `resume` of a finished run of several hosts replays its log. If `tensors/` was deleted, it reopens the job and needs the other hosts.

**Test.** `test_resume_fetches_the_models_that_exceeded_the_handover` in `tests/end_to_end/host_resume/test_log_identity.py`. It replaces a
mock test that required an unlimited handover. `tests/runtime/replication/test_result_upload.py` keeps that test's check of the first 512 MiB.
