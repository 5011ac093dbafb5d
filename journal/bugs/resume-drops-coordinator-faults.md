# `resume` dropped a pending coordinator fault

## Symptom
The independent audit of the core scheduled coordinator crashes that each began during the outage of the previous one, and killed
the job in between. It ended at 112 s instead of 122 s, with another model.

## Cause
A restarted launcher took every coordinator fault before the attempt's start for applied. One that begins during an outage is due
only in the next epoch.

## Fix
An attempt ends only when every coordinator fault up to its deadline has struck. So the log determines which are over: those up to
the last deadline of the committed epochs, or the last lease entry. The leader sends that time, `charged_until_s`, with each
attempt. Recording the ids in the checkpoint was rejected, since it would not help [a host that was
absent](scheduled-outage-charged-twice.md).

## Cost
None. The uninterrupted result is unchanged.

## Test
`tests/protocol/ground/test_coordinator_faults.py`, and `test_leader_fault_during_an_outage_is_pending_after_each_restart` in
`tests/execution/test_fault_schedule.py`.
