# A slow transmitter or a distant satellite got the lease

**Found by** the independent test of the core.

**Symptom.** Of twelve satellites at 2 Gbit/s, sat0 sent at 5 Mbit/s. It led, and the job missed its horizon of 900 s. With a light time
of 5 s instead, the job took 181 s.

**Cause.** The [straggler rule](bug-straggler-gets-lease.md) read only the rates of the inbound links.

**Fix.** It takes the slower direction. The same rule applies to the round trips per second over the shortest link. Light times up to 25 ms count as
equal, so paths in low Earth orbit do not change. Both jobs now take 55 s.

**Cost.** One minimum over the links for each timeline, and one more maximum for each path search.

**Test.** `test_slow_transmitter_or_distant_satellite_gets_no_lease` in `tests/planning/test_forecast.py`.
