# After a plateau, a job ended before a wiped satellite could report

**Found by** the review of [an earlier fix](plateau-restoration-draws-faults.md). A satellite was wiped at 40 s and recovered at 250 s. The job ended on a plateau shortly after 80 s, without its 40 tiles.

**Cause.** After a plateau, the job awaited only the responsive owners of tiles that were known to be missing.

| Option | Verdict |
|---|---|
| Wait until the horizon, as after a target | These epochs count as mission time. One destroyed satellite would turn the time of every plateau into the horizon, or into a time that depends on `cluster.restoration_timeout_s`. |
| **Wait as long as for the satellites of an absent host** | Chosen: `training.max_contact_wait_s`, and at least 300 s. |

**Fix.** Within that time of the last version, the job also awaits silent owners, and a report from each satellite whose disk a scheduled fault has damaged.
An owner that stays down for longer gets its tiles from `resume --set training.stop_on_plateau=false`.

**Cost.** A job with such a fault ends up to that much later on its plateau. Its model does not change.

**Test.** `test_silent_owner_is_awaited_after_a_plateau` in `tests/protocol/orbit/test_restoration.py`.
