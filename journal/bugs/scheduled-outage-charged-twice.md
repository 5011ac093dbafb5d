# A returning host charged a coordinator outage a second time

## Symptom
The independent test of several hosts paused host 2 while a scheduled outage of 1,000 s began. The mission time jumped by another
1,000 s when the host returned.

## Cause
Each launcher remembered which faults had stopped a leader, and the leader charges the longest outage that any host reports. The
absent host still had the fault pending.

## Fix
Every attempt carries [`charged_until_s`](resume-drops-coordinator-faults.md), which follows from the log. Each host applies
it at every boundary, not only after a restart.

## Cost
None.

## Test
`test_host_that_missed_a_leader_fault_does_not_charge_it_on_its_return` in `tests/execution/test_fault_schedule.py`.
