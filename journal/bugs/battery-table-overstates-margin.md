# The battery table overstated the margins if a satellite led

## Symptom
The independent test of the clients found it. The page's P4 line said 15.2 Wh, and its battery table 16.1 Wh. Single
satellites were up to 5.4 Wh too high.

## Cause
The table, the figure, the map and the API's `satellites` used the levels in the log. After the first lease those omit
parcels and other forks. Only the summary used the debits in the history.

## Fix
`BatterySeries` integrates those debits from commit to commit, for the report and the API. `lowest_wh` comes from the
summary's own function, because the mission time ends after the last epoch.

## Other options and wrong guesses
Correcting only the table would have left the figure and the API in disagreement with it.

## Cost
For such a run, `report` and `satellites` read the history's debits and integrate once per epoch. Like the summary, they
omit the debits of a lost history.

## Test
`test_battery_levels_include_the_loads_that_the_log_omits` in `tests/report/test_orbit_report.py`.
