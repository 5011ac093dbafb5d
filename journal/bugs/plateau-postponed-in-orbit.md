# Under a leader in orbit, a plateau did not end the job

## Symptom
The independent test of miscellaneous leads found it. The accuracy was flat from round 90, and the job ran for thousands of rounds
to its horizon.

## Cause
The detector halved its windows by versions, which grow with the logarithm of the rounds in orbit. The middle of 270 versions was
near round 200 of 2,300. The second cause was the standby: it was first eligible near round 570, which counted as a satellite
newly in reach until the middle version had passed that round.

## Fix
The windows are the second quarter and the second half of the rounds, and each needs five versions. A standby counts as reached.
The job ends as `plateau` after 274 rounds. A ground leader has one version a round, so its windows are the same.

Repeating each version for the rounds that it spans was considered and rejected: after a gap in the downlinks, one version would
fill both windows and look stationary.

## Cost
None.

## Test
`test_windows_of_sparse_versions_are_measured_in_rounds` and `test_growth_of_the_reach_is_measured_in_rounds` in
`tests/training/test_plateau.py`; `test_standby_that_never_trains_does_not_postpone_the_plateau` in
`tests/protocol/leading/test_stopping.py`.
