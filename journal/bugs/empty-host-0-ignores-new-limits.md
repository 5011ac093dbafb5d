# An empty host 0 with later limits published the old result

**Found by** the independent test of the fixes. The job had ended at its horizon without host 0. Its replacement and the
other hosts were started with a later one, and host 0 wrote the summary of the earlier horizon.

**Cause.** Limits were new only if they differed from `run.json`, which an empty host lacks.

**Fix** (`runs/reopening.py`). A host 0 that has never started its satellites takes the previous limits from the log's
`Finish`. It refuses an earlier horizon, copies the histories that the others left in etcd, validates the limits as `resume`
does, and reopens the job. Its own lost debits are unknown, as they are to a `resume` after any replacement of host 0.

**The same mistake elsewhere.** A refused empty host 0 wrote a snapshot and tables on its way out, and its next `launch` found
the directory not empty. It now writes none.

**Rejected.** Publishing the old result and then resuming in the same command: the waiting hosts would see two fingerprints.

**Cost.** One more read of the log's last entry at the first start of host 0.

**Tests.** `test_empty_host_zero_extends_a_finished_job` and `test_refused_empty_host_zero_can_be_launched_again` in
`tests/end_to_end/host_resume/test_log_identity.py`.
