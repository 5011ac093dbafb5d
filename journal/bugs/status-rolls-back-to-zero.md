# `status` fell back to model version 0 on a restarted host

**Found by** the independent test of several hosts. It reported version 10 before
the restart, and 0 while the job waited for a majority.

**Cause.** A launcher began with a progress of zeros, and wrote it over `progress.json` with the first warning.

**Fix.** In a job that has begun, it starts from `progress.json`. If that is absent or unreadable, it reports no progress until a
leader has sent one.

**Cost.** In that last case, warnings appear only from the first attempt on.

**Test.** `test_status_of_a_restarted_host_keeps_its_model_version` in `tests/end_to_end/host_faults/test_lone_host.py`.
