# Finishing a copy of a run of 0.1.0 deleted the original's log from etcd

**Found by** the independent test of the operator's tools. After `resume COPY --finish`, the killed original exited 1 with an empty log.

**Cause.** A copy is recognized by the location in `run.json`, which format version 1 lacks. Such a directory was taken for the original.

**Fix.** It is treated as moved (`runs/copied_run.py`): a `run` continues on a log of its own, and a `launch` never deletes the shared one.

**Cost.** The log of such a run stays in etcd until `free-etcd --delete`.

**Tests.** `test_copy_of_a_run_leaves_the_original_its_log` and `test_copy_of_a_host_without_a_location_keeps_the_log` in
`tests/end_to_end/host_resume/test_log_identity.py`.
