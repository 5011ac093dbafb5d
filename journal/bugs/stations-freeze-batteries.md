# Eight stations instead of one made a job 12 to 26 times later

**Found by** the independent test of the planner.

**Symptom.** The job took 1,464 s instead of 119 s, and waited for energy although every battery stayed 16 Wh above its reserve.

**Cause.** The typical hop had the median rate of all early contacts. Once slow passes were the majority, it took 160 s instead of 0.52 s, and the reserve for relaying grew from 0.07 Wh to 18 Wh.

**Fix.** The typical hop is at least as fast as the median early crosslink. The job takes 53 s.

**A wrong first fix** always took the crosslinks' median. The independent test of the fixes then added one slow crosslink that was never used, which made a job of 19 s take 279 s.

**Cost.** A fleet without a crosslink in its first 300 s computes an orbit of contacts at the start. Small fleets with many passes get a slightly smaller reserve, which changed two golden runs.

**Test.** `test_more_stations_do_not_delay_a_job` in `tests/planning/test_uneven_fleets.py`, and `test_slow_contacts_of_either_kind_do_not_enlarge_the_relay_reserve` in `tests/planning/scheduling/test_round_rules.py`.
