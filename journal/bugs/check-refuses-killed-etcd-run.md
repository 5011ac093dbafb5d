# `check` and `report` refused a killed run on etcd

**Found by** the independent list of promises. docs/faults.md says that `check` works on any run, and docs/checker.md that it accepts
a killed one. On etcd it exited 2 and asked for a `resume`, which changes the evidence that the user wanted to examine.

**Cause.** Such a run writes `commit-log.sqlite` only when it stops or ends.

**Fix** (`results/check.py`). Without that file, both commands use the [temporary copy](open-run-refuses-etcd-log.md) that `open_run` already made.
`check` takes the run's lock before the copy, so a launcher cannot start between the two. The checker needed no new rule: the history
of a killed host 0 has a gap up to the end of the log, so epochs that the other hosts committed afterwards are unverified.

**Rejected.** Reading etcd also beside an existing copy, as `open_run` does. A host 0 that stopped cleanly has no gap, so every later
epoch would be a false violation. The first version of this fix had that defect for a host 0 that could not reach etcd when it stopped.
Such a directory has [its own fix](check-refuses-stopped-host-0.md).

**Cost.** One interpreter start and one copy of the log, only for such runs.

**Test.** `tests/end_to_end/host_resume/test_killed_etcd_run.py`.
