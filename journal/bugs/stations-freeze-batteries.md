# Eight stations instead of one made a job 12 to 26 times later

**Found by** the independent test of the planner.

**Symptom.** The job took 1,464 s instead of 119 s, and waited for energy although every battery stayed 16 Wh above its reserve.

**Cause.** The typical hop had the median rate of all early contacts. Once slow passes were the majority, it took 160 s instead of 0.52 s, and the reserve for relaying grew from 0.07 Wh to 18 Wh.

**Fix.** The typical hop is a crosslink, since relays, tiles and the leader's state use nothing else. Passes count only in a fleet without one in its first orbit, or in its table.
The job takes 53 s. Rounds that avoid a slow mesh already had a budget of their own.

**Cost.** A fleet without a crosslink in its first 300 s computes an orbit of contacts at the start. Small fleets with many fast passes get a slightly different reserve, which changed two golden runs.

**Test.** `test_more_stations_do_not_delay_a_job` in `tests/planning/test_uneven_fleets.py`.
