# `resume --finish` on several hosts ignored the log and the models

**Found by** the independent test of the operator's tools, in two forms.

- Before the first entry, host 0 refused `--finish` but host 1 wrote a summary. It then took the empty log for a finished job, and
  the job could never start.
- Host 0 had missed the last versions. It appended `Finish`, and only then found that it lacked the model.

**Cause.** With `--finish`, a host other than 0 only wrote its summary, and no launcher runs that could serve a file.

**Fix** (`runs/stopped_log.py`). Every host refuses an empty log. The others leave their newest tensor files, history and inventory
in etcd. Host 0 waits up to 20 failure timeouts for a missing model, and otherwise exits 2 without a `Finish`.

**Cost.** The other hosts verify their tiles and upload up to 512 MiB together. Host 0 does not wait for their histories, so
`check` passes only if they were finished first.

**Tests.** `test_finish_waits_for_the_model_that_host_zero_lacks` and the test after it in `tests/end_to_end/host_resume/test_host_consent.py`.
