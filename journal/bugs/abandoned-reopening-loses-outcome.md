# `resume` without a majority turned a completed job into a stopped one

**Found by** the independent test of the storage.

**Symptom.** One of three hosts was down at the horizon of a job with a fixed duration. `resume` on host 0 alone removed `summary.json` and exited 3.
`resume --finish` then published the outcome `stopped`, although the job had trained until its horizon.

**Cause.** Since [the ground's tiles are verified](ground-tiles-not-verified.md), `resume` reopens a published job to verify tiles. Host 0 did so before
any other host had answered, although only a majority can elect the leader that finishes the job again. And `--finish` ignored the revoked Finish.

**Options.** Publishing again after the timeout would not survive a signal during the wait. Keeping the summary beside an open log would
make it no longer mark a finished run.

**Fix.**

- Before it reopens a published job only for files or inventories, host 0 asks through etcd which hosts wait for it. Without a majority it keeps the
  summary. After the stall timeout it exits 4 if the summary counts missing tiles, and 3 otherwise.
- `--finish` repeats the revoked Finish if no epoch has begun since and the limits are the same. For the outcome `horizon`, only the horizon must be the same.

**Not changed.** An extension, or a restoration after the target, removed the summary before the other hosts joined until [a later fix](reopening-ignores-repeated-launch.md). A job that is finished early
under a later horizon is `stopped`, because the log and the results then state a horizon that it has not reached.

**Cost.** One or two requests to etcd for each poll of a waiting host, and one read of the log's last entries for `--finish`. The format is unchanged.

**Tests.** `tests/runs/test_abandoned_reopening.py`, and `test_resume_without_a_majority_keeps_the_summary` in `tests/end_to_end/host_resume/test_etcd_resume.py`.
