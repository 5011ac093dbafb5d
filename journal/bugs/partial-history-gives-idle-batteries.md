# An unfinished run of several hosts showed idle batteries for the other hosts' satellites

## Symptom
The independent test of the fixes found it. With a leader in orbit, `open_run(...).satellites` on host 1 of a stopped run
was up to 6.5 Wh too high for the 11 satellites of the other hosts. `min_reserve_margin_wh` had the same error.

## Cause
Since battery-table-overstates-margin.md, the levels follow from the local history, while the log comes from etcd. A
host has only its own debits until the run ends, and a missing debit counted as no load.

## Fix
A satellite records a debit before it reports. If the log has a report whose debit the history lacks, the replay of that
satellite is only an upper bound from then on, and the log's level is used where it is lower.

## Other options and wrong guesses
The lower of both levels for every satellite would replace true levels with estimates. A test for foreign satellites
would miss a history that is stale or lost.

## Cost
Those satellites have the log's estimates, as in 0.3.0, which omit parcels and other forks. The summary keeps one flag per
satellite and epoch in memory.

## Test
`test_battery_levels_use_the_log_for_satellites_with_missing_debits` in `tests/report/test_orbit_report.py`.
