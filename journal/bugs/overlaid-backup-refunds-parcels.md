# A backup that was copied over a host refunded debits

**Found by** the independent test of the operator's tools. With a backup that lacked one round, the run ended with the violation `energy-refunded`, by 0.032 Wh.

**Cause.** The later history files survive such a copy, and a recorded debit of a parcel counted as included in the gauge. A gauge that lacked exactly one plan also passed, because its time equals that plan's start.

**Fix.** Each start stores its id in `last-start`, which the copy rolls back. A gauge is discarded if a later history file has a debit of its satellite. It must also be strictly later than the start of each reported plan (`runs/stale_gauges.py`).

**Cost.** One synced file at each start. A backup of an earlier format has no `last-start`, so only its plans and unrecorded parcels are compared.

**Test.** `test_gauge_of_an_earlier_start_is_discarded` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
