# A satellite went on capturing while low income had shut it down

## Symptom
The independent test of the leads found it. A satellite was at its reserve without income from 180 s to 2,100 s. It stored all 92 captures of that interval, which a paused one misses.

## Cause
The camera derived its outages from the fault schedule. A shutdown is not scheduled: it follows from the battery, and the account keeps only the latest level.

## Options
Missing every capture of a `low_income` fault would be wrong while the battery still has energy. Intervals in the account would outgrow its copy in the gauge's sector.

## Fix
Whenever a debit advances the account, the satellite lists the intervals in which the level was at the reserve. It adds their captures to its capture log, as `CaptureOutcomes.unpowered` (format 9, default empty).
The job above now misses 92 captures. The checker accepts such a miss only where its own integration reaches the reserve after a `low_income` fault. It allows for the amount by which
the satellite's neighboring debits claimed less than the true level, since a satellite without a gauge assumes the reserve.

81 random jobs with low income, crashes, pauses, disk faults and restarts had no violation, and 47 of them missed captures.

## Cost
Only for a satellite with a camera and a `low_income` fault: up to two more integrations for each debit, and one synced write of the log when a shutdown adds captures.

## Test
`test_satellite_misses_the_captures_of_a_shutdown` and `test_checker_rejects_captures_that_are_missed_after_the_shutdown` in `tests/protocol/satellite/test_capture.py`.
