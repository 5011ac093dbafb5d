# A refused launch locked a host out of its job

## Symptom
The independent test of several hosts restarted host 2 once with a larger horizon, which the others refused. Its own directory
then refused the original horizon as a lower one.

## Cause
The settings were stored before the other hosts had accepted them. A first launch with a wrong seed had the same fault: its
directory then belonged to the wrong job.

## Fix
On several hosts, `run.json` changes only when the host takes part in an attempt, or the job ends. `scenario.toml` still changes
first, because the host's coordinator may append under the new settings, and a refusal restores it. A refused first launch removes
its files, unless it has provisioned tiles for a log that has entries.

## What failed or is left
Host 0 must reopen a finished job before the others can join it. If they then refuse its settings, the run was left `stopped`
([the later fix](refused-extension-unfinishes-run.md)).

## Cost
None.

## Test
`test_refused_horizon_changes_no_setting_and_the_host_rejoins` and
`test_first_launch_that_is_refused_can_be_repeated_with_other_settings` in `tests/end_to_end/host_faults/test_host_restarts.py`.
