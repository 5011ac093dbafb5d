# The one satellite with slow crosslinks got the lease

**Found by** the independent test of the core. Release 0.3.0 has it too.

**Symptom.** Of twelve satellites, sat0 had links of 5 Mbit/s and the others of 2 Gbit/s. It led, and trained alone. The job took 1,320 s
under `auto` and missed its horizon under `orbit`. The mirror image took 79 s.

**Cause.** The path search gave all members of a component the same progress rate, and the tie went to sat0.

**Fix.** If a satellite's fastest link is over four times slower than the geometric mean of its component's, its progress as a leader is
limited to the rate at which that link carries the job's models and sums. The job now takes 72 s under both settings.
The default link rates differ by at most 2.5 times, so their paths do not change.

**Cost.** One maximum over the links for each path search. Only the leader's own links count: two satellites with a fast link between
them and slow links to all others need [a second rule](slow-transmitter-gets-lease.md).

**Test.** `test_satellite_with_only_slow_crosslinks_gets_no_lease` in `tests/planning/forecast/test_forecast.py`.
