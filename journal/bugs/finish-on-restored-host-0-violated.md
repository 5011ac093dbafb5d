# `check` said `violated` after `resume --finish` on a restored host 0

**Found by** the independent test of the operator's tools. The same backup gave `incomplete` after a plain `resume`.

**Cause.** The checker knew that a whole history file of host 0 was lost, but applied that only to a satellite's next start.
`--finish` starts no satellite, so the loss was judged at the final store.

**Fix.** The final store is judged by the same rule (`checker/tiles/custody.py`). The tiles still count as missing.

**Second fix.** If that `--finish` ran before those of the other hosts, it was refused after it had copied the log. No file then showed the lost start,
so `check` reported 85 violations. A plain `resume` that ended before any other host had joined did the same. `--finish` now decides on a temporary copy
of the log and the handovers (`runs/stopped_log.py`). A start of host 0 that took part in no term and fetched no file saves only the entries that
its copy had before (`runs/run.py`). The checker is unchanged.

**Regression.** The independent test of the fixes found that this also dropped host 0's own Continuation, if no other host joined an extension.
The copy is now cut only if it has the history's last term (`test_extension_that_only_host_zero_has_started_is_no_violation`).

**Cost.** `--finish` on etcd copies the log twice, once into the temporary directory. Host 0 alone no longer updates its tables to the rounds that
the others committed without it. `status` and `open_run` still read those from etcd.

**Tests.** `test_finish_on_a_restored_host_zero_is_no_violation`, `test_refused_finish_leaves_a_restored_host_zero_unchanged` and
`test_resume_of_a_restored_host_zero_alone_is_no_violation` in `tests/end_to_end/host_resume/test_log_identity.py`.
