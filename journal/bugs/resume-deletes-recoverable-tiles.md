# `resume` deleted the last copies of recoverable tiles

## Symptom
The independent test of the fixes found it. Without an archive, a job stopped while releases were pending, and a new owner's
directory was emptied. The summary counted 151 tiles as recoverable, and the first plan after `resume` deleted them.

## Cause
A release rests on the owner's last report. In a running job that is one epoch old, but a stop extends it to the whole
downtime. The holders deleted their copies in the epoch in which the owner first reported its loss.

## Fix
Before it starts the cluster, each host replays the log and verifies those of its owners' tiles that have a second copy
(`runs/stale_releases.py`). The absent ones reach every satellite through `HostStatus` and `BeginEpoch`. A holder does not execute
their release, and reports the copy as unlisted, so the existing rules return it. If a host is left out, all tiles count as absent
until a plan has retained them again. An unfinished job ignores the owners with a scheduled disk fault since their last report, because it must
meet that fault as it would without the stop.

| Option | Judgement |
|---|---|
| Revoke all releases at a `Continuation` | A killed job has none, and a leader in orbit does not read it. |
| Skip the first release after each start | It changes the result of a resumed job without damage. |
| Hide a released copy, and remove its bytes one report later | It also covers a running job, but needs a second state in the store, the journal and the checker, and storage that no plan counts. |

## Cost
Without an archive, `resume` reads the log once more, and each satellite tries to open one file per plan. Results without damage or
an absent host are unchanged.

## Test
`tests/end_to_end/disk_faults/test_stale_releases.py`: an extended job, a killed one with and without damage, and three hosts.
