# `report` on a received run overwrote another run's model

## Symptom
The independent test of the checker found it. The run's `report.html` was a link to another run's `model.safetensors`,
which then held the page.

## Cause
Links were resolved also for paths that the user had not named. And any unedited output of any command counted as
replaceable.

## Fix
`report` refuses a link or special file at each path that it derives, and a figure name with a slash, which a grid's
manifest could supply. The cache records which command wrote a file, so `plan --output` and `predict --output` no longer
replace a run's results either.

## Cost
A table or figure that release 0.3.0 wrote must be deleted before `plan`, `predict` or `report --figures` writes that
path again. [A later fix](upgrade-refuses-own-outputs.md) removed this cost.

## Test
`test_report_follows_no_link_in_the_run` and the two tests after it in `tests/report/test_received_run.py`.
