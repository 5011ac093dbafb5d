# `status` named an old model version

## Symptom
The independent test of the operator's commands and the audit both stopped a run after a commit. `status` stayed one
version behind the log.

## Cause
It read only `progress.json`, which is written when an epoch begins.

## Fix
For a stopped run, `status` replays the log. For a running one, it reads the log backwards to the newest version.
Writing `progress.json` after each commit would not do, because a kill can fall between the two.

## Cost
`status` of a stopped run takes as long as `open_run`, and reports a damaged log. A log that is still in etcd needed
[another fix](open-run-refuses-etcd-log.md).

## Test
`test_status_names_the_newest_version_of_the_log` in `tests/results/test_run_readers.py`.
