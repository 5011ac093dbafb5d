# Open: a slow transmitter or a distant satellite can get the lease

**Found by** the independent test of the core.

**Symptom.** Of twelve satellites at 2 Gbit/s, sat0 sends at 5 Mbit/s. It leads, and the job misses its horizon of 900 s. With a light time
of 5 s instead, the job takes 181 s.

**Cause.** The [straggler rule](bug-straggler-gets-lease.md) reads only the rates of the inbound links.

**Failed attempts.** The rule first took the slower direction, and also the round trips per second. Both jobs then took 55 s. But a satellite that only
receives lowered the cohort's mean so far that a real straggler led: 323 s instead of 51 s. A separate mean for each direction fixed that. Two random jobs with
asymmetric links and faults still got another leader and missed targets that they had reached, one of them in 62 s. The cause was not found, and the change was undone.

**Test.** `test_slow_transmitter_or_distant_satellite_gets_no_lease` in `tests/known_issues/test_leader_path.py`, an expected failure.
