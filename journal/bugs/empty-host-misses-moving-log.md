# An empty host refused a job of an earlier format as another job

**Found by** `test_repeated_launch_continues_with_an_empty_replacement`, once, on overloaded cores. All three hosts were started at once, and the empty one found no job in etcd.
It drafted a new job from the original files, and then refused the log as another job's. Nothing was lost, and a second `launch` would have joined.

**Probable cause.** The other hosts were moving the log from its name to its run id in that second. A reader that resolves the name before the move, and reads after it, finds no entry.
The failure was not reproduced. A request that timed out after 3 s had the same effect.

**Fix.** The host reads an empty log a second time. A log moves only once.

After a timeout, it no longer assumes that etcd has no job. It asks again with the usual timeout of 30 s, and exits with status 3 if that fails too. An error in its own inputs is still reported
at once, so a replacement without the original files needs a second `launch` if etcd was slow. The cost is one more draft of the job, only after a timeout.

**Tests.** `tests/runs/test_snapshot_recovery.py`, with mock logs.
