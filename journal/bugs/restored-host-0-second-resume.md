# A restored host 0 that was killed early and resumed alone was `violated`

**Found by** the independent test of the fixes. Host 0 was restored from an older backup. Its first `resume` was killed after
`discard_copy` and before it had a history file. The second was stopped before another host joined. `check` then reported
`contribution-not-trained`, although lost evidence should give `incomplete`. 46d87a2 has the bug too.

**Cause.** The deleted copy of the log was the only record of `copied_prefix` (`_run_cluster` in `runs/run.py`),
so the second start saved the whole log.

**Fix.** Without a copy, the history says how much of the log it covers (`runs/covered_log.py`): up to the plans of its last epoch, and
further only if an event or a file needs that.

**Rejected.** Saving no snapshot would leave a stopped run that [`check` refuses](check-refuses-stopped-host-0.md).

**Cost.** Two more reads of the log when such a start stops, and a binary search if a model file is newer than the history.

**Test.** The [mirror](../start-decision.md) has since replaced this fix. [A later bug](restored-host-0-without-mirror-violated.md) has the test.
It deletes `commit-log.sqlite` instead of timing the kill.
