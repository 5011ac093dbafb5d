# FedBuff's steps were reported as waits for contacts

## Symptom
The independent test of the modes found it. With 19 steps of 20 s in continuous contact, `arithmetic_s` was 0 and `contact_wait_s` 580.

## Cause
`split_epoch_time` treated every epoch with sessions as one without a round.

## Fix
In an epoch that commits a step, the time from the arrival of the last update to the deadline is arithmetic: 380 s in that job. This follows from the plan, so the format is unchanged.
An epoch without a step still counts as a wait.

## Test
`test_steps_of_fedbuff_are_arithmetic` in `tests/results/test_summary_traffic.py`.
