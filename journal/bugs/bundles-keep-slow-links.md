# Bundles kept using a slow link, a link without a carrier, or a drained relay

**Found by** the independent test of a leader in orbit.

**Symptom.** Three jobs ran to their horizon although another station worked. The lease waited on a link with the rate 0, every checkpoint took a station
at 0.5% of its rate, and half of every checkpoint waited on a relay with low income.

**Cause.** Only a failed hop changed a route, and these hops never failed. The router knew nothing of the measured rates or of a relay's true energy.

**Options.** Passing the leader's measured rates to the router helps only after a report, and only on the links of its plans. It is done, but cannot help the first lease.

**Fix.** A sender measures the link after four times a hop's expected duration, or after 1 s, and aborts the hop if the rate is that much too low. It then records the factor.
A relay that cannot afford a fragment records that too, and passes the fragment on if another route arrives within 300 s. [All routes use these records](../bundle-delivery.md).

**Cost.** The aborted part of a hop is charged, and is sent again even if the slow link is the only one. A record lasts 120 s, so that can recur.
The jobs reach their targets at 133 s, 132 s and 240 s.

**Tests.** `test_lease_avoids_a_link_without_carrier`, `test_checkpoints_avoid_a_slow_station` and `test_checkpoints_avoid_a_relay_with_low_income` in `tests/protocol/orbit/test_bundle_delivery.py`.
