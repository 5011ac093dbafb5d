# `check` said `violated` after `resume --finish` on a restored host 0

**Found by** the independent test of the operator's tools. The same backup gave `incomplete` after a plain `resume`.

**Cause.** The checker knew that a whole history file of host 0 was lost, but applied that only to a satellite's next start.
`--finish` starts no satellite, so the loss was judged at the final store.

**Fix.** The final store is judged by the same rule (`checker/custody.py`). The tiles still count as missing.

**Open.** If that `--finish` runs before those of the other hosts, it is refused after it has copied the log. No file then shows the lost start,
and `check` says `violated` until the job is finished in the documented order. `tests/known_issues/test_host_limits.py` has an expected failure.

**Cost.** None.

**Test.** `test_finish_on_a_restored_host_zero_is_no_violation` in `tests/cluster/test_log_identity.py`.
