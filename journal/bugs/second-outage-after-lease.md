# A coordinator outage that began during another was not charged

**Found by** the independent test of the outage fixes. With four crashes, the target was reached at 456 s, inside an outage from 370 s to 2,370 s. `check` passed.

**Cause.** An outage that began between an epoch's deadline and its delayed commit was left to the next epoch. After a lease, the time service
marked it as charged before that epoch. Even without a lease, the commit lay inside that outage, and if it reached the target, no next epoch charged it.

**Fix.** An epoch is charged every outage that begins before its commit (`execution/fault_schedule.py`). An outage counts as charged only if it has
ended by the log's last commit or lease, and no longer once it has begun.

**Rejected.** Only removing the time service's mark leaves the commit inside the second outage.

**Cost.** Runs with overlapping outages change: the second no longer loses another plan, and sends no second signal to the coordinator. If an earlier release
stopped a run just after such a commit, `resume` adds only the part of the second outage that follows the commit.

**Tests.** `test_ground_commits_nothing_during_overlapping_outages` in `tests/protocol/ground/test_coordinator_faults.py`, and
`tests/end_to_end/process_faults/test_role_faults.py`. In a sweep of two to four random outages around a lease's end, with restarts and extensions,
the ground acted inside an outage in 8 of 36 cases before the fix, and in none of 270 after it.
