# The restoration ended after 300 s of mission time

## Symptom
The independent audit of random jobs found it. A wiped satellite's next ground contact was 1,900 s away. The run ended at 317 s
with 100 tiles missing and the reason "target reached", and each `resume` did the same.

## Cause
The ground polled for only `training.max_contact_wait_s`, which the manual did not say. A loss that was not reported by then was
never restored.

## Fix
The polling lasts until every awaited satellite has reported, or until the horizon or `cluster.restoration_timeout_s`. Its epochs
grow with the time since the target, up to 300 s.

## Failed attempt
The first version also polled the satellites of a dead host until the horizon. That took seconds of wall-clock time, and left
`resume` no mission time to restore the replacement host; two tests of several hosts failed. Going past the horizon on `resume`
is unsafe, since the battery floors reach only two periods beyond it. Satellites that are down without a scheduled fault are
therefore still awaited for only `training.max_contact_wait_s`, and the others then for half of the remaining time.

## Cost
A satellite that a scheduled fault keeps down for good is polled until the horizon: about 300 epochs for a horizon of one day.
They add to `restoration_s` and the wall-clock time, but not to the time or energy to the target.

## Test
`tests/protocol/ground/test_final_polling.py`, first `test_satellite_that_returns_long_after_the_target_is_restored`.
